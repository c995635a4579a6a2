package agent

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestNegativeLossDoesNotWaitForTheLog(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.editSpec(func(spec *pomonav1.StudySpec) { spec.Evaluation = &pomonav1.EvaluationSpec{Interval: 1} })
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("agent"), 2))
	reader, writer := io.Pipe()
	defer time.AfterFunc(time.Minute, func() { _ = reader.Close() }).Stop()
	attempt := *update.attempt
	attempt.agent, update.attempt = &Agent{logger: slog.New(slog.NewTextHandler(writer, nil))}, &attempt
	mustSucceed(t, update.AddEvaluation(2, []evaluation.Row{{Loss: -1}}))
	if line, err := bufio.NewReader(reader).ReadString('\n'); !strings.Contains(line, "negative loss") {
		t.Errorf("the log has %q with error %v, expected the warning after the call", line, err)
	}
}
