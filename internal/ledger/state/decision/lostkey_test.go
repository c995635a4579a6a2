package decision

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestLostKeyIsRefusedByTheGroupThatOwnedItAtTheRestore(t *testing.T) {
	group := newTestGroup(t)
	delegatedBefore, _ := makeOpenTransaction(findName("before-%d", 1, 4))
	delegatedAfter, _ := makeOpenTransaction(findName("after-%d", 2, 4))
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 2})
	group.expectRejection(&statev1.RestoreGroup{RestoreId: "restore", LostKeyDigests: [][]byte{{1}}}, apierror.InvalidArgument, "lost_key_digests")
	group.mustApply(&statev1.RestoreGroup{
		RestoreId: "restore", LostKeyDigests: [][]byte{HashTransactionID(delegatedBefore.Id), HashTransactionID(delegatedAfter.Id)},
	})
	group.mustApply(&statev1.DelegateNames{DecisionGroupCount: 4})

	group.expectDelegatedCount(&statev1.FindOwner{Name: delegatedBefore.Id.Key, IsTransaction: true}, 2)
	group.expectRejection(delegatedBefore, apierror.Unavailable, "delegated")
	group.expectDelegatedCount(&statev1.FindOwner{Name: delegatedAfter.Id.Key, IsTransaction: true}, 0)
	group.expectRejection(delegatedAfter, apierror.Stale, "reserve under a new key")
	group.expectRejection(&statev1.Commit{Subject: MakeTransactionSubject(delegatedAfter.Id)}, apierror.NotFound, "does not exist")
	group.expectDelegatedCount(&statev1.FindOwner{Name: delegatedAfter.Id.Key, IsTransaction: true, Hospital: "other"}, 4)
}
