package blobstore

import (
	"encoding/hex"

	"google.golang.org/protobuf/encoding/protowire"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// This file has what the decision state machine calls. It is deterministic.

// hashField is the field of a Blob that holds the hash of an external value: one that is in the
// store, not in the log. The product's schema does not declare it, so protobuf keeps it as an unknown field.
const hashField protowire.Number = 100

func newExternalBlob(hash Hash, sizeBytes int) *statev1.Blob {
	blob := &statev1.Blob{SizeBytes: uint64(sizeBytes)}
	blob.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, hashField, protowire.BytesType), hash[:]))
	return blob
}

// getHash returns nil unless blob is external. blob may be nil.
func getHash(blob *statev1.Blob) []byte {
	fields := blob.ProtoReflect().GetUnknown()
	number, _, tagLength := protowire.ConsumeTag(fields)
	if number != hashField {
		return nil
	}
	hash, _ := protowire.ConsumeBytes(fields[tagLength:])
	return hash
}

// IsExternal reports whether the value of blob is in the store, and therefore has no chunks.
func IsExternal(blob *statev1.Blob) bool { return getHash(blob) != nil }

// FormatReference returns what a query result holds in place of an external value, until
// [Store.ResolveReferences] replaces it. It is hexadecimal, because survivors are a string field.
func FormatReference(blob *statev1.Blob) []byte { return hex.AppendEncode(nil, getHash(blob)) }

// ListReferences answers the query that has no operation. The product's schema has no
// result for it, so model.weights holds the concatenated hashes that studies refer to.
func ListReferences(studies []*statev1.StudyRecord) *statev1.DecisionResult {
	var blobs []*statev1.Blob
	for _, study := range studies {
		round := study.CommittedRound
		blobs = append(blobs, study.OptimizerState, round.GetMaskedSum(), round.GetUnmaskingRecord(), round.GetSurvivors())
		for _, staged := range round.GetPackages() {
			blobs = append(blobs, staged.Package)
		}
		for _, model := range study.Models {
			blobs = append(blobs, model.Weights, model.Survivors)
		}
	}
	var hashes []byte
	for _, blob := range blobs {
		hashes = append(hashes, getHash(blob)...)
	}
	return &statev1.DecisionResult{Model: &pomonav1.GetModelResponse{Weights: hashes}}
}
