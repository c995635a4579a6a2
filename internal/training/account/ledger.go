package account

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// taskTimeout bounds the calls of one task. A task keeps its progress, and the next join continues it.
	taskTimeout = 30 * time.Second
	// policyBatchLength is the number of patients in one GetPatientPolicies call.
	policyBatchLength = 1 << 16
	// parallelCallCount bounds the concurrent calls that read charges or balances.
	parallelCallCount = 8
)

// Ledger is the part of the ledger's API that an Account uses. Each call retries until its context ends.
type Ledger interface {
	ListPolicies(context.Context, *pomonav1.ListPoliciesRequest) (*pomonav1.ListPoliciesResponse, error)
	GetPatientPolicies(
		context.Context, *pomonav1.GetPatientPoliciesRequest,
	) (*pomonav1.GetPatientPoliciesResponse, error)
	GetUploadCharge(context.Context, *pomonav1.GetUploadChargeRequest) (*pomonav1.GetUploadChargeResponse, error)
}

// startTask runs task in the background, so that a slow ledger cannot make the agent miss a join.
func (account *Account) startTask(task func(context.Context) error) <-chan error {
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(account.lifetime, taskTimeout)
		defer cancel()
		err := task(ctx)
		if err != nil && account.lifetime.Err() == nil {
			account.options.Logger.Warn("cannot update the account from the ledger", "error", err)
		}
		result <- err
	}()
	return result
}

func waitForTask(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// queryLedger registers the unknown patients, settles uploads and reads merges. It waits only for the answers that can
// change selected, and fails only if the hospital has not enrolled a patient.
func (account *Account) queryLedger(ctx context.Context, selected selection, uploads []*statev1.PendingUpload, polledShards []uint32) error {
	if len(polledShards) > 0 {
		result := account.startTask(func(ctx context.Context) error { return account.pollShards(ctx, polledShards) })
		defer func() { _ = waitForTask(ctx, result) }()
	}
	if len(uploads) > 0 {
		result := account.startTask(func(ctx context.Context) error { return account.settleFromLedger(ctx, uploads) })
		if len(selected.blocked) > 0 {
			// The wait is deferred so that both tasks run at once. After a failure the uploads stay pending.
			defer func() { _ = waitForTask(ctx, result) }()
		}
	}
	if len(selected.unknown) == 0 {
		return nil
	}
	err := waitForTask(ctx, account.startTask(func(ctx context.Context) error {
		return account.readPatientPolicies(ctx, selected.unknown, func(batch []patient.Index, response *pomonav1.GetPatientPoliciesResponse) error {
			return account.registerBatch(ctx, batch, response)
		})
	}))
	if apierror.GetReason(err) == apierror.UnknownPatient {
		return err
	}
	if err != nil {
		account.options.Logger.Warn("leaving out the patients whose policy is not known yet", "error", err)
	}
	return nil
}

// readPatientPolicies passes the response for each batch of patients to handleBatch. The shards are independent, so that
// one without a quorum delays only its own patients.
func (account *Account) readPatientPolicies(
	ctx context.Context, patients []patient.Index, handleBatch func([]patient.Index, *pomonav1.GetPatientPoliciesResponse) error,
) error {
	var group errgroup.Group
	for shard, members := range patient.SplitSet(patient.NewSet(patients...)) {
		indexes := members.ToArray()
		group.Go(func() error {
			for batch := range slices.Chunk(indexes, policyBatchLength) {
				request := &pomonav1.GetPatientPoliciesRequest{Shard: shard, PatientSet: patient.EncodeSet(patient.NewSet(batch...))}
				response, err := account.options.Ledger.GetPatientPolicies(ctx, request)
				// The only invalid argument that this call can have is a shard that does not exist.
				if err != nil && apierror.GetReason(err) != apierror.InvalidArgument {
					return err
				}
				if err := handleBatch(batch, response); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// registerBatch records the policy of each of patients, who are of one shard. A patient's recorded policy never changes.
func (account *Account) registerBatch(ctx context.Context, patients []patient.Index, response *pomonav1.GetPatientPoliciesResponse) error {
	policyIDs := response.GetPolicyIds()
	if !slices.Equal(response.GetPatientIndexes(), patients) || len(policyIDs) != len(patients) {
		return apierror.New(apierror.UnknownPatient,
			"%d of %d patients of shard %d are not enrolled by the client's hospital",
			len(patients)-len(policyIDs), len(patients), patient.GetShard(patients[0]))
	}
	account.startPolling(patient.GetShard(patients[0]))
	// A restore may have reassigned any ID since the last call.
	listed, err := account.options.Ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err != nil {
		return err
	}
	if maxID, count := int(slices.Max(policyIDs)), len(listed.GetPolicies()); maxID >= count {
		return fmt.Errorf("a patient has policy ID %d, expected less than %d", maxID, count)
	}
	return account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		record, accountIDs := state.matchPolicies(listed.GetPolicies())
		for position, index := range patients {
			if state.entries.findEntry(index) == nil {
				record.PatientIndexes = append(record.PatientIndexes, index)
				record.PolicyIds = append(record.PolicyIds, accountIDs[policyIDs[position]])
			}
		}
		state.addNewMerges(record, response)
		return record, nil
	})
}
