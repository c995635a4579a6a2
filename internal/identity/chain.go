package identity

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// MaxManifestBytes bounds a manifest file, which holds the whole chain.
	MaxManifestBytes = 16 << 20
	// MaxChainLength bounds a deployment's manifests.
	MaxChainLength = 2048
	// MaxDraftAge is how long after its DraftTime a manifest may be published. So the chain dates
	// each change, without trusting the operator's record of it.
	MaxDraftAge = 7 * 24 * time.Hour

	// maxPropagationDelay is how long after a publication a party may still act on the predecessor.
	maxPropagationDelay   = 24 * time.Hour
	manifestFormatVersion = 1
	// compactFormatVersion repeats no revocation. It is written only for a chain that would otherwise exceed
	// MaxManifestBytes, so earlier releases read every chain that they could before.
	compactFormatVersion = 2
)

// ErrForkedChain means that neither of two manifests descends from the other.
var ErrForkedChain = errors.New("manifest chains diverge")

// IterateChain yields the manifest and then its predecessors, newest first. A nil manifest yields nothing.
func (manifest *Manifest) IterateChain() iter.Seq[*Manifest] {
	return func(yield func(*Manifest) bool) {
		for current := manifest; current != nil && yield(current); {
			current = current.previous
		}
	}
}

// SelectNewer returns other if it descends from manifest, and manifest if other is the same or one
// of its predecessors. Otherwise it fails with ErrForkedChain.
func (manifest *Manifest) SelectNewer(other *Manifest) (*Manifest, error) {
	newer, older := manifest, other
	if other.Sequence > manifest.Sequence {
		newer, older = other, manifest
	}
	ancestor := newer
	for ancestor.Sequence > older.Sequence {
		ancestor = ancestor.previous
	}
	if ancestor.digest != older.digest {
		return nil, fmt.Errorf("manifest %d has digest %s in one chain and %s in the other: %w",
			older.Sequence, older.digest, ancestor.digest, ErrForkedChain)
	}
	return newer, nil
}

// CountRemovedTrustees returns the number of earlier's trustees that the manifest lacks.
func (manifest *Manifest) CountRemovedTrustees(earlier *Manifest) (count int) {
	for _, trustee := range earlier.Trustees {
		if _, found := manifest.FindTrustee(trustee.Name); !found {
			count++
		}
	}
	return count
}

// FindCommitteeSequence returns the sequence of the latest manifest of the chain that added or removed a trustee.
func (manifest *Manifest) FindCommitteeSequence() uint64 {
	link := manifest
	for link.previous != nil && len(link.Trustees) == len(link.previous.Trustees) && link.CountRemovedTrustees(link.previous) == 0 {
		link = link.previous
	}
	return link.Sequence
}

// CheckDraftAge returns an error unless the content may come into force at now. A first manifest has no DraftTime, and always may.
func (content *ManifestContent) CheckDraftAge(now time.Time) error {
	if age := now.Sub(content.DraftTime); content.Sequence > 1 && (age > MaxDraftAge || age < -clockSkewMargin) {
		return fmt.Errorf("manifest %d has draft_time %s, expected a time within the last %s: draft the change again",
			content.Sequence, content.DraftTime.Format(time.RFC3339), MaxDraftAge)
	}
	return nil
}

// CheckDraftAges is CheckDraftAge for each manifest of the chain after number sequence.
func (manifest *Manifest) CheckDraftAges(sequence uint64, now time.Time) error {
	for link := manifest; link != nil && link.Sequence > sequence; link = link.previous {
		if err := link.CheckDraftAge(now); err != nil {
			return err
		}
	}
	return nil
}

// VerifyInPeriod calls verify with each manifest of the chain that may have been in force at some
// time from start to end, newest first, until one call succeeds. Otherwise it returns the first error.
func (manifest *Manifest) VerifyInPeriod(start, end time.Time, verify func(*Manifest) error) (firstErr error) {
	for candidate := range manifest.IterateChain() {
		if candidate.previous == nil || !candidate.DraftTime.After(end.Add(clockSkewMargin)) {
			err := verify(candidate)
			if err == nil {
				return nil
			}
			firstErr = cmp.Or(firstErr, err)
			if start.After(candidate.DraftTime.Add(MaxDraftAge + maxPropagationDelay)) {
				break
			}
		}
	}
	return firstErr
}

// manifestObject is the JSON layout of a manifest. A file has one object for each manifest of the
// chain, from the first. Keys and digests are in hexadecimal; certificates and signatures are in
// base64. A hospital's ca is omitted if it is the same as in the object before.
type manifestObject struct {
	FormatVersion int `json:"format_version"`
	ManifestContent
	// InheritedRevocationCount is the number of the previous object's first revocations that precede Revocations.
	InheritedRevocationCount int                 `json:"inherited_revocation_count,omitempty"`
	Signatures               []ManifestSignature `json:"signatures"`
}

// ToDraft returns the manifest as a draft that has all the signatures that it needs.
func (manifest *Manifest) ToDraft() *Draft {
	return &Draft{manifest.ManifestContent, manifest.previous, slices.Clone(manifest.signatures)}
}

// EncodeJSON returns the manifest's file, which includes its predecessors.
func (manifest *Manifest) EncodeJSON() []byte { return manifest.ToDraft().EncodeJSON() }

// EncodeJSON returns the draft's file, which has the format of a manifest's.
func (draft *Draft) EncodeJSON() []byte {
	if chain := draft.encodeChain(manifestFormatVersion); chain != nil {
		return chain
	}
	return draft.encodeChain(compactFormatVersion)
}

// encodeChain returns nil if the file exceeds MaxManifestBytes in manifestFormatVersion.
func (draft *Draft) encodeChain(formatVersion int) (chain []byte) {
	if draft.Previous != nil {
		if chain = draft.Previous.ToDraft().encodeChain(formatVersion); chain == nil {
			return nil
		}
	}
	object := manifestObject{FormatVersion: formatVersion, ManifestContent: draft.ManifestContent, Signatures: draft.Signatures}
	object.Hospitals = slices.Clone(object.Hospitals)
	for index, hospital := range object.Hospitals {
		if previous := draft.Previous.findAuthority(hospital.Name); previous != nil && bytes.Equal(previous.Raw, hospital.CA) {
			object.Hospitals[index].CA = nil
		}
	}
	if formatVersion == compactFormatVersion {
		object.InheritedRevocationCount = draft.Previous.countCommonRevocations(object.Revocations)
		object.Revocations = object.Revocations[object.InheritedRevocationCount:]
	}
	data, err := json.MarshalIndent(object, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("encode manifest: %v", err))
	}
	if chain = append(append(chain, data...), '\n'); formatVersion == manifestFormatVersion && len(chain) > MaxManifestBytes {
		return nil
	}
	return chain
}

// countCommonRevocations returns the length of the common prefix of revocations and those of manifest, which may be nil.
func (manifest *Manifest) countCommonRevocations(revocations []Revocation) (count int) {
	for manifest != nil && count < min(len(manifest.Revocations), len(revocations)) && manifest.Revocations[count] == revocations[count] {
		count++
	}
	return count
}

// ParseManifest is the inverse of Manifest.EncodeJSON. It verifies every link of the chain.
func ParseManifest(data []byte) (*Manifest, error) {
	draft, err := ParseDraft(data)
	if err != nil {
		return nil, err
	}
	return draft.ToManifest()
}

// ParseDraft is the inverse of Draft.EncodeJSON. It verifies the predecessors, but not the draft.
func ParseDraft(data []byte) (*Draft, error) {
	if len(data) > MaxManifestBytes {
		return nil, fmt.Errorf("manifest has %d bytes, expected at most %d", len(data), MaxManifestBytes)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	// revocations has those of previous, and spare capacity, so that the links of a compact chain share one array.
	var revocations []Revocation
	for previous := (*Manifest)(nil); ; {
		draft, err := decodeDraft(decoder, previous, &revocations)
		if err != nil {
			return nil, fmt.Errorf("manifest: %w", err)
		}
		if !bytes.HasPrefix(bytes.TrimSpace(data[decoder.InputOffset():]), []byte("{")) {
			if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
				return nil, fmt.Errorf("manifest: unexpected data after the JSON object, at byte %d", decoder.InputOffset())
			}
			return draft, nil
		}
		if previous, err = draft.ToManifest(); err != nil {
			return nil, err
		}
	}
}

func decodeDraft(decoder *json.Decoder, previous *Manifest, revocations *[]Revocation) (*Draft, error) {
	var object manifestObject
	err := decoder.Decode(&object)
	// A later format probably has unknown fields too, and its version is the more useful error.
	if version := object.FormatVersion; version != manifestFormatVersion && version != compactFormatVersion && (err == nil || version != 0) {
		return nil, fmt.Errorf("format_version is %d, expected %d or %d", version, manifestFormatVersion, compactFormatVersion)
	}
	if err != nil {
		return nil, err
	}
	switch count := object.InheritedRevocationCount; {
	case count == 0:
		*revocations = object.Revocations
	case count < 0 || count > len(*revocations) || object.FormatVersion != compactFormatVersion:
		return nil, fmt.Errorf("inherited_revocation_count is %d in format_version %d, expected 0 to %d in format_version %d",
			count, object.FormatVersion, len(*revocations), compactFormatVersion)
	case count == len(*revocations):
		*revocations = append(*revocations, object.Revocations...)
	default:
		*revocations = slices.Concat((*revocations)[:count], object.Revocations)
	}
	object.Revocations = slices.Clip(*revocations)
	for index, hospital := range object.Hospitals {
		if inherited := previous.findAuthority(hospital.Name); inherited != nil && len(hospital.CA) == 0 {
			object.Hospitals[index].CA = inherited.Raw
		}
	}
	return &Draft{object.ManifestContent, previous, object.Signatures}, nil
}

// ManifestStore holds a process's current manifest, which only a descendant can replace. Keep the
// store, and call GetManifest for each operation; a different pointer means that earlier
// verification results are out of date. It is safe for concurrent use.
type ManifestStore struct {
	current                atomic.Pointer[storedManifest]
	confirmationTime       atomic.Pointer[time.Time]
	isConfirmationRequired atomic.Bool
}

type storedManifest struct {
	manifest *Manifest
	tenure   context.Context
	cancel   context.CancelFunc
}

func newStoredManifest(manifest *Manifest) *storedManifest {
	stored := &storedManifest{manifest: manifest}
	stored.tenure, stored.cancel = context.WithCancel(context.Background())
	return stored
}

// NewManifestStore returns a store that holds the pinned manifest.
func NewManifestStore(pinned *Manifest) *ManifestStore {
	store := &ManifestStore{}
	store.current.Store(newStoredManifest(pinned))
	return store
}

// GetManifest returns the current manifest.
func (store *ManifestStore) GetManifest() *Manifest { return store.current.Load().manifest }

// ConfirmManifest records that the ledger had no later manifest at now.
func (store *ManifestStore) ConfirmManifest(now time.Time) { store.confirmationTime.Store(&now) }

// RequireConfirmation makes the process's servers refuse every call until the first ConfirmManifest.
func (store *ManifestStore) RequireConfirmation() { store.isConfirmationRequired.Store(true) }

// IsAwaitingConfirmation reports whether RequireConfirmation has been called, and ConfirmManifest has not.
func (store *ManifestStore) IsAwaitingConfirmation() bool {
	return store.isConfirmationRequired.Load() && store.confirmationTime.Load() == nil
}

// IsConfirmedSince reports whether the latest ConfirmManifest has a time after start.
func (store *ManifestStore) IsConfirmedSince(start time.Time) bool {
	confirmationTime := store.confirmationTime.Load()
	return confirmationTime != nil && confirmationTime.After(start)
}

// WatchManifest returns the current manifest, and a context that ends when it is replaced.
func (store *ManifestStore) WatchManifest() (*Manifest, context.Context) {
	current := store.current.Load()
	return current.manifest, current.tenure
}

// AdoptManifest makes offered current if it descends from the current manifest. An older one
// changes nothing, and any other is ErrForkedChain.
func (store *ManifestStore) AdoptManifest(offered *Manifest) error {
	for {
		current := store.current.Load()
		if newer, err := current.manifest.SelectNewer(offered); err != nil || newer == current.manifest {
			return err
		}
		if store.current.CompareAndSwap(current, newStoredManifest(offered)) {
			current.cancel()
			return nil
		}
	}
}
