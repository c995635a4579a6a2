package account

import (
	"errors"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// A strict account pays for each update that was masked, whatever the ledger reports, and for no other. An agent that exits cannot
// release its hold, so the file says which updates are unmasked. An agent masks only after recordMasking has found its upload still
// pending. So any agent may end an unmasked upload at no cost, without knowing whether its owner is alive.

// recordMasking durably replaces an unmasked upload. It uses a settlement and a new upload, and no field of its own, so that an
// agent of version 3 that shares the file does not write the flag back in a snapshot.
func (account *Account) recordMasking(uploadID uint64) error {
	err := account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		pending := state.uploads[uploadID]
		if pending == nil {
			return nil, errors.New("the account has released the hold, because its attempt has ended")
		}
		masked := proto.CloneOf(pending.PendingUpload)
		masked.IsUnmasked = false
		record := state.buildSettlementRecord(&statev1.UploadSettlement{UploadId: uploadID, Unsent: true})
		record.Uploads = []*statev1.PendingUpload{masked}
		return record, nil
	})
	if err != nil {
		return err
	}
	return account.store.syncFile()
}

// buildSettlementRecord requires pending uploads, and makes the settlement of each unmasked one free.
func (state *state) buildSettlementRecord(settlements ...*statev1.UploadSettlement) *statev1.AccountRecord {
	for _, settlement := range settlements {
		settlement.Unsent = settlement.Unsent || state.uploads[settlement.UploadId].IsUnmasked
	}
	return &statev1.AccountRecord{Settlements: settlements}
}

// releaseAbandonedUploads ends this client's unmasked uploads to the study's attempts before joined.
func (account *Account) releaseAbandonedUploads(joined *pomonav1.AttemptID) error {
	if !account.options.IsStrict {
		return nil
	}
	return account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		var settlements []*statev1.UploadSettlement
		for _, upload := range state.uploads {
			isOwn := upload.Client == account.options.Client && upload.Attempt.GetStudy() == joined.GetStudy()
			if upload.IsUnmasked && isOwn && compareAttempts(upload.Attempt, joined) < 0 {
				settlements = append(settlements, &statev1.UploadSettlement{UploadId: upload.Id})
			}
		}
		if settlements == nil {
			return nil, nil
		}
		return state.buildSettlementRecord(settlements...), nil
	})
}
