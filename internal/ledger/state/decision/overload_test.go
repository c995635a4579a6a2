package decision

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func newGroupAtVersion(t *testing.T, version uint32) *testGroup {
	group := newTestGroup(t)
	versioned.WriteVersion(group.store, version)
	return group
}

func TestAbandonedTransactionsBlockNoOtherHospital(t *testing.T) {
	group := newGroupAtVersion(t, clusterversion.Third)
	openTransaction := func(hospital string, number int) *pomonav1.Error {
		command, _ := makeOpenTransaction(fmt.Sprint(number))
		command.Id.Hospital = hospital
		return group.openTransaction(command).Error
	}
	for number := range MaxUndecidedCount {
		if openTransaction("north", number) != nil {
			break
		}
	}
	if count := group.transactions.Len(); count != MaxUndecidedCount*4/5 {
		t.Errorf("one hospital opened %d transactions, expected %d", count, MaxUndecidedCount*4/5)
	}
	group.restart()
	if detail := openTransaction("north", MaxUndecidedCount); detail.GetReason() != apierror.Overloaded {
		t.Errorf("error after a restart is %v, expected reason %v", detail, apierror.Overloaded)
	}
	if detail := openTransaction("south", 0); detail != nil {
		t.Errorf("the other hospital got %v, expected no error", detail)
	}
	for number := range 5 {
		group.abortTransaction(&statev1.Abort{Subject: MakeTransactionSubject(&pomonav1.TransactionID{Hospital: "north", Key: fmt.Sprint(number)})})
	}
	if count := group.undecidedCountsByHospital["north"]; count != MaxUndecidedCount*4/5-5 || openTransaction("north", MaxUndecidedCount) != nil {
		t.Errorf("the hospital has a count of %d or is refused, although it released 5 transactions", count)
	}
}

func TestSharesNeedThirdVersion(t *testing.T) {
	for version, expectedText := range map[uint32]string{2: "", clusterversion.Third: "is its share of 10000"} {
		group := newGroupAtVersion(t, version)
		ownWeights, otherWeights := group.stage("own"), group.stage("other")
		for index := range MaxStudyCount * 4 / 5 {
			group.studies.Set(fmt.Sprint(index), &statev1.StudyRecord{Definition: &statev1.CreateStudy{Owner: "ada"}})
		}
		checkInMemory(t, group,
			&statev1.CreateStudy{Name: "own", Owner: "ada", RoundCount: 1, RetainedVersionCount: 1, InitialWeights: ownWeights}, expectedText)
		checkInMemory(t, group,
			&statev1.CreateStudy{Name: "other", Owner: "bob", RoundCount: 1, RetainedVersionCount: 1, InitialWeights: otherWeights}, "")
		group.undecidedCountsByHospital["north"] = 4 * MaxUndecidedCount
		if isRefused := group.checkTransactionShare("north") != nil; isRefused != (expectedText != "") {
			t.Errorf("version %d: a transaction beyond the share has isRefused %t", version, isRefused)
		}
	}
}

func TestStagedBlobsOfTenantsBlockNoRound(t *testing.T) {
	for _, sizeBytes := range []uint64{1, 32 << 20} {
		group, data := newGroupAtVersion(t, clusterversion.Third), make([]byte, min(sizeBytes, ChunkSize))
		stageFirstChunk := func(tenant string) *pomonav1.Error {
			group.lastBlobID++
			return group.stageChunk(&statev1.StageChunk{Blob: &statev1.Blob{Id: group.lastBlobID, SizeBytes: sizeBytes}, Data: data, Tenant: tenant}).Error
		}
		for _, tenant := range []string{"north", "south"} {
			if detail := stageFirstChunk(tenant); detail != nil {
				t.Fatalf("blobs of %d bytes: the first of %s got %v", sizeBytes, tenant, detail)
			}
			for stageFirstChunk(tenant) == nil {
			}
		}
		if stagedBytes, count := group.countStagedBytes(), group.stagedBlobs.Len(); stagedBytes > maxStagedBytes/2 || count > maxStagedCount/2 {
			t.Errorf("tenants staged %d bytes in %d blobs, expected at most half of each limit", stagedBytes, count)
		}
		if detail := stageFirstChunk(""); detail != nil {
			t.Errorf("blobs of %d bytes: a round got %v", sizeBytes, detail)
		}
	}
}

func TestStudyListFitsOneMessage(t *testing.T) {
	const studyCount, maxBytes = 140, 16 << 20
	group, spec := newTestGroup(t), make([]byte, 500<<10)
	for index := range studyCount {
		name := fmt.Sprint("study-", index)
		group.mustApply(&statev1.CreateStudy{Name: name, RoundCount: 1, RetainedVersionCount: 1, InitialWeights: group.stage(name)})
	}
	// Setting the specifications last keeps them out of the snapshot after each command.
	for _, study := range group.studies.SelectAll() {
		study.Definition.Spec = spec
	}
	page, listedCount := &statev1.StudyPage{MaxBytes: maxBytes}, 0
	for hasMore := true; hasMore; {
		result := group.answerQuery(&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListStudies{}, StudyPage: page})
		if sizeBytes := proto.Size(result); sizeBytes > maxBytes {
			t.Fatalf("a page has %d bytes, expected at most %d", sizeBytes, maxBytes)
		}
		listedCount += len(result.Studies)
		page.AfterName, hasMore = result.Studies[len(result.Studies)-1].Name, result.HasMoreStudies
	}
	if listedCount != studyCount {
		t.Errorf("the pages have %d studies, expected %d", listedCount, studyCount)
	}
}
