package repository

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
)

// SealObject returns the stored bytes of the object name: content, followed by an HMAC of name and content, encrypted.
// It may append to content.
func (key *Key) SealObject(name string, content []byte) ([]byte, error) {
	content = append(content, key.computeDigest(name, content)...)
	object, err := key.encryptObject(content)
	if sizeBytes := max(len(content), len(object)); sizeBytes > objectstore.MaxObjectBytes {
		return nil, fmt.Errorf("object %s has %d bytes, expected at most %d", name, sizeBytes, objectstore.MaxObjectBytes)
	}
	return object, err
}

// OpenObject returns the content that [Key.SealObject] received with the same name, or an [ErrCorrupt].
func (key *Key) OpenObject(name string, object []byte) ([]byte, error) {
	content, err := key.DecryptObject(name, object)
	if err != nil {
		return nil, err
	}
	contentBytes := max(0, len(content)-sha256.Size)
	if !hmac.Equal(content[contentBytes:], key.computeDigest(name, content[:contentBytes])) {
		return nil, fmt.Errorf("object %s %w: its content does not match its name", name, ErrCorrupt)
	}
	return content[:contentBytes], nil
}

// DecryptObject returns the plaintext of any object, or an [ErrCorrupt]. It detects damage, but not forgery.
func (key *Key) DecryptObject(name string, object []byte) ([]byte, error) {
	content, err := key.decryptObject(object)
	if err != nil {
		return nil, fmt.Errorf("object %s %w: %w", name, ErrCorrupt, err)
	}
	return content, nil
}
