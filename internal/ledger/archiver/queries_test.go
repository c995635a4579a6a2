package archiver_test

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func joinTokens(numbers ...int) (tokens []byte) {
	for _, number := range numbers {
		token := makeToken(number)
		tokens = append(tokens, token[:]...)
	}
	return tokens
}

func TestUnarchivedEnrollmentBlocksOnlyItsOwnIndex(t *testing.T) {
	t.Parallel()
	directory := newMount(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{directory.path}})
	f.waitUntilLeadersGather()
	const patientCount = 6
	f.enrollPatients(0, patientCount)
	// An enrollment takes effect without an answer only if it precedes the detection of the outage, and a node learns
	// of archived slots in the background. So the first outage may lack one of the two conditions.
	unarchivedNumber := patientCount
	for ; ; unarchivedNumber++ {
		f.waitUntilCaughtUp()
		directory.setMounted(t, false)
		if f.enrollPatient(f.newBriefContext(), unarchivedNumber) == nil {
			t.Fatal("an enrollment was acknowledged without a location")
		}
		f.waitForFailures(0)
		request := &pomonav1.ResolvePatientsRequest{Tokens: joinTokens(unarchivedNumber), OmitsIndexes: true}
		response := testutil.Must(f.hospital.ResolvePatients(f.ctx, request))
		if len(response.PatientIndexes) > 0 {
			t.Fatalf("patient_indexes are %v with omits_indexes", response.PatientIndexes)
		}
		_, err := f.hospital.ResolvePatients(f.newBriefContext(), &pomonav1.ResolvePatientsRequest{Tokens: joinTokens(0, 1, 2, 3, 4, 5)})
		if len(response.UnknownPositions) == 0 && err == nil {
			break
		} else if unarchivedNumber == patientCount+10 {
			t.Fatalf("no outage had both an unarchived enrollment and readable earlier patients; the last error is %v", err)
		}
		directory.setMounted(t, true)
	}
	if response, err := f.hospital.ResolvePatients(f.newBriefContext(), &pomonav1.ResolvePatientsRequest{Tokens: joinTokens(unarchivedNumber)}); err == nil {
		t.Errorf("the unarchived index %v was revealed", response.PatientIndexes)
	}

	t.Run("after a restart", func(t *testing.T) {
		f.killLedger()
		for _, node := range f.LedgerNodes {
			testutil.RequireNoError(t, node.Start())
		}
		request := &pomonav1.ResolvePatientsRequest{Tokens: joinTokens(0, 1, 2, 3, 4, 5), OmitsIndexes: true}
		testutil.WaitUntil(t, "a withdrawal's lookup succeeds", func() bool {
			_, err := f.hospital.ResolvePatients(f.ctx, request)
			return err == nil
		})
		request.OmitsIndexes = false
		testutil.WaitUntil(t, "the lookup of archived patients succeeds", func() bool {
			_, err := f.hospital.ResolvePatients(f.newBriefContext(), request)
			return err == nil
		})
		request.Tokens = joinTokens(unarchivedNumber)
		if response, err := f.hospital.ResolvePatients(f.newBriefContext(), request); err == nil {
			t.Errorf("the unarchived index %v was revealed", response.PatientIndexes)
		}
	})
}
