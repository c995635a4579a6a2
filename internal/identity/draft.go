package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Entry is the public part of one party's keys, which it sends to whoever drafts a manifest.
// Exactly one field is set.
type Entry struct {
	OperatorCA []byte    `json:"operator_ca,omitempty"`
	Hospital   *Hospital `json:"hospital,omitempty"`
	Trustee    *Trustee  `json:"trustee,omitempty"`
}

// Draft is a proposed manifest, with the signatures that it has so far.
type Draft struct {
	ManifestContent
	// Previous is nil for a deployment's first manifest.
	Previous   *Manifest
	Signatures []ManifestSignature
}

// NewFirstDraft returns the empty draft of a new deployment.
func NewFirstDraft(tokenEncoding TokenEncoding) *Draft {
	draft := &Draft{ManifestContent: ManifestContent{Sequence: 1, TokenEncoding: tokenEncoding}}
	rand.Read(draft.DeploymentID[:])
	return draft
}

// DraftSuccessor returns a successor that changes nothing yet.
func (manifest *Manifest) DraftSuccessor(now time.Time) *Draft {
	draft := &Draft{ManifestContent: manifest.ManifestContent, Previous: manifest}
	draft.Sequence, draft.PreviousDigest, draft.DraftTime = manifest.Sequence+1, manifest.digest, now.UTC().Truncate(time.Second)
	if draft.DraftTime.Before(manifest.DraftTime) {
		draft.DraftTime = manifest.DraftTime
	}
	draft.Hospitals, draft.Trustees, draft.Revocations = slices.Clone(draft.Hospitals), slices.Clone(draft.Trustees),
		slices.Clone(draft.Revocations)
	return draft
}

// AddEntry adds a party, or replaces the one that has the same name.
func (draft *Draft) AddEntry(entry Entry) error {
	switch {
	case entry.OperatorCA != nil && entry.Hospital == nil && entry.Trustee == nil:
		draft.OperatorCA = entry.OperatorCA
	case entry.OperatorCA == nil && entry.Hospital != nil && entry.Trustee == nil:
		draft.Hospitals = replaceOrAppend(draft.Hospitals, *entry.Hospital,
			func(hospital Hospital) bool { return hospital.Name == entry.Hospital.Name })
	case entry.OperatorCA == nil && entry.Hospital == nil && entry.Trustee != nil:
		draft.Trustees = replaceOrAppend(draft.Trustees, *entry.Trustee,
			func(trustee Trustee) bool { return trustee.Name == entry.Trustee.Name })
	default:
		return errors.New("entry must have exactly one of operator_ca, hospital and trustee")
	}
	return nil
}

func replaceOrAppend[Element any](elements []Element, element Element, isReplaced func(Element) bool) []Element {
	if index := slices.IndexFunc(elements, isReplaced); index >= 0 {
		elements[index] = element
		return elements
	}
	return append(elements, element)
}

// RemoveParty removes "hospital/NAME" or "trustee/HOSPITAL/NAME".
func (draft *Draft) RemoveParty(party string) error {
	partyCount := len(draft.Hospitals) + len(draft.Trustees)
	draft.Hospitals = slices.DeleteFunc(draft.Hospitals,
		func(hospital Hospital) bool { return formatHospitalParty(hospital.Name) == party })
	draft.Trustees = slices.DeleteFunc(draft.Trustees, func(trustee Trustee) bool { return trustee.GetPrincipal().String() == party })
	if len(draft.Hospitals)+len(draft.Trustees) == partyCount {
		return fmt.Errorf("party is %.200q, expected hospital/NAME or trustee/HOSPITAL/NAME of the manifest", party)
	}
	return nil
}

func formatHospitalParty(name string) string { return string(RoleHospital) + "/" + name }

// AddRevocation does nothing if the draft already has revocation.
func (draft *Draft) AddRevocation(revocation Revocation) {
	if !slices.Contains(draft.Revocations, revocation) {
		draft.Revocations = append(draft.Revocations, revocation)
	}
}

// listCommittees returns the contents whose trustees must each give a quorum.
func (draft *Draft) listCommittees() []*ManifestContent {
	if draft.Previous == nil {
		return []*ManifestContent{&draft.ManifestContent}
	}
	return []*ManifestContent{&draft.Previous.ManifestContent, &draft.ManifestContent}
}

// AddSignature signs as the previous or new trustee that has keys, and returns that trustee.
func (draft *Draft) AddSignature(keys *TrusteeKeys) (Trustee, error) {
	for _, committee := range draft.listCommittees() {
		for _, trustee := range committee.Trustees {
			if trustee.SigningKey == keys.SigningKey.GetPublicKey() && trustee.ExchangeKey == keys.ExchangeKey.GetPublicKey() {
				draft.putSignature(draft.SignContent(trustee.Name, keys.SigningKey))
				return trustee, nil
			}
		}
	}
	return Trustee{}, fmt.Errorf("no trustee of manifest %d or its predecessor has these keys", draft.Sequence)
}

func (draft *Draft) putSignature(signature ManifestSignature) {
	draft.Signatures = replaceOrAppend(draft.Signatures, signature,
		func(other ManifestSignature) bool { return other.Trustee == signature.Trustee })
}

// MergeSignatures adds the signatures of another copy of the same draft.
func (draft *Draft) MergeSignatures(other *Draft) error {
	if digest, otherDigest := draft.ComputeDigest(), other.ComputeDigest(); digest != otherDigest {
		return fmt.Errorf("digest is %s, expected a copy of the draft with digest %s", otherDigest, digest)
	}
	for _, signature := range other.Signatures {
		draft.putSignature(signature)
	}
	return nil
}

// Validate checks the content, and the signatures that are present.
func (draft *Draft) Validate() error {
	_, err := draft.buildManifest()
	return err
}

// ToManifest is Validate, and also requires a quorum of the previous trustees and one of the new.
// The manifest takes ownership of the draft's slices.
func (draft *Draft) ToManifest() (*Manifest, error) {
	manifest, err := draft.buildManifest()
	if err != nil {
		return nil, err
	}
	if err := draft.CheckQuorums(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	return manifest, nil
}

// CheckQuorums counts the signatures, which Validate verifies.
func (draft *Draft) CheckQuorums() error {
	for _, committee := range draft.listCommittees() {
		var missingNames []string
		for _, trustee := range committee.Trustees {
			if !slices.ContainsFunc(draft.Signatures, func(signature ManifestSignature) bool { return signature.Trustee == trustee.Name }) {
				missingNames = append(missingNames, trustee.Name)
			}
		}
		if count := len(committee.Trustees) - len(missingNames); count < committee.GetTrusteeQuorum() {
			return fmt.Errorf("signature count is %d, expected at least %d of the trustees of manifest %d; %v have not signed",
				count, committee.GetTrusteeQuorum(), committee.Sequence, missingNames)
		}
	}
	return nil
}

func (draft *Draft) buildManifest() (*Manifest, error) {
	manifest := &Manifest{
		ManifestContent: draft.ManifestContent,
		previous:        draft.Previous,
		signatures:      draft.Signatures,
		digest:          draft.ComputeDigest(),
		ledgerID:        draft.GetLedgerID(),
	}
	for _, validate := range []func() error{
		manifest.validateHeader, manifest.validateLink, manifest.indexAuthorities, manifest.indexRevocations,
		manifest.validateTrustees, manifest.validateCommitteeChange, manifest.verifySignatures,
	} {
		if err := validate(); err != nil {
			return nil, fmt.Errorf("manifest: %w", err)
		}
	}
	return manifest, nil
}

func (manifest *Manifest) validateLink() error {
	previous := manifest.previous
	switch {
	case previous == nil && (manifest.Sequence != 1 || manifest.PreviousDigest != Digest{} || !manifest.DraftTime.IsZero()):
		return fmt.Errorf("sequence is %d, expected a chain that starts at 1, with no previous_digest or draft_time", manifest.Sequence)
	case previous == nil:
		return nil
	case manifest.Sequence != previous.Sequence+1 || manifest.PreviousDigest != previous.digest:
		return fmt.Errorf("sequence is %d with previous_digest %s, expected %d with %s",
			manifest.Sequence, manifest.PreviousDigest, previous.Sequence+1, previous.digest)
	case manifest.Sequence > MaxChainLength:
		return fmt.Errorf("sequence is %d, expected at most %d", manifest.Sequence, MaxChainLength)
	case manifest.DeploymentID != previous.DeploymentID || manifest.TokenEncoding != previous.TokenEncoding:
		return fmt.Errorf("deployment_id is %s and token_encoding %q, expected the predecessor's %s and %q",
			manifest.DeploymentID, manifest.TokenEncoding, previous.DeploymentID, previous.TokenEncoding)
	case manifest.DraftTime.Unix() <= 0 || manifest.DraftTime.Nanosecond() != 0 || manifest.DraftTime.Before(previous.DraftTime):
		return fmt.Errorf("draft_time is %s, expected whole seconds and no earlier than the predecessor's",
			manifest.DraftTime.Format(time.RFC3339Nano))
	}
	return nil
}

// validateCommitteeChange keeps every committed round releasable: a commit holds 2f+1 trustees'
// packages, of which f+1 must be opened. It also ties each name to one hospital and one pair of
// keys for good, because signatures and packages name their trustee.
func (manifest *Manifest) validateCommitteeChange() error {
	previous := manifest.previous
	if previous == nil {
		return nil
	}
	retainedCount := 0
	for _, trustee := range manifest.Trustees {
		index, isRetained := previous.FindTrustee(trustee.Name)
		if isRetained {
			retainedCount++
		}
		if len(trustee.Addresses) == 0 && (!isRetained || len(previous.Trustees[index].Addresses) > 0) {
			return fmt.Errorf("trustee %q has no addresses, expected at least one for the aggregators", trustee.Name)
		}
		if err := previous.checkTrusteeName(trustee); err != nil {
			return err
		}
	}
	if removedCount, limit := len(previous.Trustees)-retainedCount, previous.GetMaxFaultyTrusteeCount(); removedCount > limit {
		return fmt.Errorf("%d trustees are removed, expected at most %d in one manifest", removedCount, limit)
	}
	return nil
}

func (manifest *Manifest) checkTrusteeName(trustee Trustee) error {
	for earlier := range manifest.IterateChain() {
		for _, other := range earlier.Trustees {
			if other.Name == trustee.Name && other.Hospital == trustee.Hospital && other.SigningKey == trustee.SigningKey &&
				other.ExchangeKey == trustee.ExchangeKey {
				return nil
			}
			if other.Name == trustee.Name || other.SigningKey == trustee.SigningKey || other.ExchangeKey == trustee.ExchangeKey {
				return fmt.Errorf("%s reuses the name or a key of %s in manifest %d, expected a new name with new keys",
					trustee.GetPrincipal(), other.GetPrincipal(), earlier.Sequence)
			}
		}
	}
	return nil
}

func (manifest *Manifest) verifySignatures() error {
	message, trustees := formatSignedMessage(manifest.digest), manifest.Trustees
	if manifest.previous != nil {
		trustees = slices.Concat(trustees, manifest.previous.Trustees)
	}
	signers := map[string]bool{}
	for index, signature := range manifest.signatures {
		trusteeIndex := slices.IndexFunc(trustees, func(trustee Trustee) bool { return trustee.Name == signature.Trustee })
		switch {
		case trusteeIndex < 0:
			return fmt.Errorf("signatures[%d].trustee %.64q is not in trustees", index, signature.Trustee)
		case signers[signature.Trustee]:
			return fmt.Errorf("signatures[%d].trustee %q is a duplicate", index, signature.Trustee)
		case !ed25519.Verify(trustees[trusteeIndex].SigningKey[:], message, signature.Signature):
			return fmt.Errorf("signatures[%d] of trustee %q does not match the content", index, signature.Trustee)
		}
		signers[signature.Trustee] = true
	}
	return nil
}
