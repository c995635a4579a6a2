package studyspec

import (
	"crypto/sha256"
	"errors"
	"fmt"
)

func (spec *Spec) validateCode() error {
	code := spec.GetCode()
	switch {
	case code == nil:
		return nil
	case spec.GetData() == nil:
		return errors.New("code needs [data], with the table and the columns that it reads")
	case len(code.BundleSha256) != sha256.Size:
		return fmt.Errorf("code.bundle_sha256 has %d bytes, expected %d", len(code.BundleSha256), sha256.Size)
	}
	return checkKnownFields("code", code)
}
