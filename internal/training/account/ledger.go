package account

import (
	"context"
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

// queryLedger registers the unknown patients and settles uploads. It waits only for the answers that can change
// selected, and fails only if the hospital has not enrolled a patient.
func (account *Account) queryLedger(ctx context.Context, selected selection, uploads []*statev1.PendingUpload) error {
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
		return account.registerPatients(ctx, patient.NewSet(selected.unknown...))
	}))
	if apierror.GetReason(err) == apierror.UnknownPatient {
		return err
	}
	if err != nil {
		account.options.Logger.Warn("leaving out the patients whose policy is not known yet", "error", err)
	}
	return nil
}

// registerPatients records the policy of each of patients. A recorded policy never changes. The shards are
// independent, so that one without a quorum delays only its own patients.
func (account *Account) registerPatients(ctx context.Context, patients *patient.Set) error {
	var group errgroup.Group
	for shard, members := range patient.SplitSet(patients) {
		indexes := members.ToArray()
		group.Go(func() error {
			for batch := range slices.Chunk(indexes, policyBatchLength) {
				if err := account.registerBatch(ctx, shard, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (account *Account) registerBatch(ctx context.Context, shard uint32, patients []patient.Index) error {
	request := &pomonav1.GetPatientPoliciesRequest{
		Shard: shard, PatientSet: patient.EncodeSet(patient.NewSet(patients...)),
	}
	response, err := account.options.Ledger.GetPatientPolicies(ctx, request)
	// The only invalid argument that this call can have is a shard that does not exist.
	if err != nil && apierror.GetReason(err) != apierror.InvalidArgument {
		return err
	}
	policyIDs := response.GetPolicyIds()
	if !slices.Equal(response.GetPatientIndexes(), patients) || len(policyIDs) != len(patients) {
		return apierror.New(apierror.UnknownPatient,
			"%d of %d patients of shard %d are not enrolled by the client's hospital",
			len(patients)-len(policyIDs), len(patients), shard)
	}
	if err := account.registerPolicies(ctx, int(slices.Max(policyIDs))+1); err != nil {
		return err
	}
	return account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		record := &statev1.AccountRecord{}
		for position, index := range patients {
			if state.entries.findEntry(index) == nil {
				record.PatientIndexes = append(record.PatientIndexes, index)
				record.PolicyIds = append(record.PolicyIds, policyIDs[position])
			}
		}
		return record, nil
	})
}

// registerPolicies records the ledger's new policies, unless the account has minPolicyCount already.
func (account *Account) registerPolicies(ctx context.Context, minPolicyCount int) error {
	var policyCount int
	err := account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		policyCount = len(state.policies)
		return nil, nil
	})
	if err != nil || policyCount >= minPolicyCount {
		return err
	}
	response, err := account.options.Ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err != nil {
		return err
	}
	return account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		policies := response.GetPolicies()
		return &statev1.AccountRecord{Policies: policies[min(len(state.policies), len(policies)):]}, nil
	})
}
