package client

import (
	"io/fs"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Bundle is a study's training code, which the hospitals' runners start. Its field Digest is what a standing approval names.
type Bundle = bundle.Bundle

// PackBundle returns the bundle of a directory of text files. entryPoint is the path of a Python file in it, and frozenWeights,
// which may be nil, has the SHA-256 of each further file that the program reads.
func PackBundle(directory fs.FS, entryPoint string, frozenWeights map[string][32]byte) (*Bundle, error) {
	manifest := bundle.Manifest{EntryPoint: entryPoint, FrozenWeights: map[string]bundle.Digest{}}
	for name, digest := range frozenWeights {
		manifest.FrozenWeights[name] = digest
	}
	return bundle.Pack(directory, manifest)
}

// WithBundle gives the study its code. Unlike the other options, it is part of the hash. The specification needs Data.
func WithBundle(code *Bundle) StudyOption {
	return func(request *pomonav1.CreateStudyRequest) {
		request.Bundle, request.Spec.Code = code.Encoded, &pomonav1.CodeSpec{BundleSha256: code.Digest[:]}
		studyspec.SelectFormatVersion(request.Spec)
	}
}
