package studyfile

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const periodicFile = minimalFile + "period = \"1m\"\n"

func TestStatingDefaultStartTimeKeepsHash(t *testing.T) {
	if requireSpec(t, periodicFile+"start_time = 1970-01-01T00:00:00Z\n").Hash != requireSpec(t, periodicFile).Hash {
		t.Error("stating the default start_time gives another hash")
	}
}

func TestStudyThatStatesTheDefaultStartTimeMatchesItsFile(t *testing.T) {
	fromFile := requireSpec(t, periodicFile)
	message := proto.CloneOf(fromFile.StudySpec)
	message.StartTime = &timestamppb.Timestamp{}
	stored := testutil.Must(studyspec.New(message))
	if stored.Hash == fromFile.Hash || !stored.MatchesHash(fromFile.Hash) || !fromFile.MatchesHash(stored.Hash) {
		t.Error("expected the stored study to keep its own hash, and each specification to match the other's")
	}
	later := requireSpec(t, periodicFile+"start_time = 1970-01-01T00:00:01Z\n")
	if later.MatchesHash(fromFile.Hash) || later.MatchesHash(stored.Hash) || stored.MatchesHash(later.Hash) {
		t.Error("a study with another start_time matches")
	}
}
