package service

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: a shard answers a round's reservation only after a write of the archive,
// and the round's timeout for shards does not allow for that.
func TestRoundWithAShortPeriodWaitsForASlowArchive(t *testing.T) {
	const writeDuration = time.Second
	getShardTimeout := func(period time.Duration) time.Duration {
		spec := studyspec.ApplyDefaults(&pomonav1.StudySpec{Period: durationpb.New(period)})
		return (&studyDefinition{Spec: &studyspec.Spec{StudySpec: spec}}).getShardTimeout()
	}
	if timeout := getShardTimeout(6 * time.Second); timeout <= writeDuration {
		t.Fatalf("the timeout is %v with a period of 6s, expected more than %v", timeout, writeDuration)
	}
	timeout := getShardTimeout(5 * time.Second)
	testutil.ExpectFailure(t, timeout <= writeDuration, "the timeout is %v with a period of 5s, expected more than a write's %v", timeout, writeDuration)
}
