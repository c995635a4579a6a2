package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// Epoch is a UTC day, counted from 1970-01-01. A client's exchange key is valid for one epoch.
type Epoch uint32

const secondsPerEpoch = 24 * 60 * 60

// GetEpoch returns the epoch that contains instant.
func GetEpoch(instant time.Time) Epoch { return Epoch(instant.Unix() / secondsPerEpoch) }

// GetStartTime returns the epoch's first instant.
func (epoch Epoch) GetStartTime() time.Time { return time.Unix(int64(epoch)*secondsPerEpoch, 0).UTC() }

// KeyID is the SHA-256 hash of a SignedClientKey. It commits to the exchange key, the epoch and
// the certificate, so a roster of key IDs fixes every client's identity and hospital too.
type KeyID [sha256.Size]byte

// String returns the ID in hexadecimal.
func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// SignedClientKey is the unverified wire form of a client's exchange key:
//
//	byte 0       format version, 1
//	bytes 1-4    epoch, big-endian
//	bytes 5-36   X25519 public key
//	bytes 37-100 Ed25519 signature by the certificate's key
//	bytes 101-   DER certificate
//
// The signature covers "pomona client key\x00", bytes 0-36 and the certificate, which names the
// deployment.
type SignedClientKey []byte

const (
	clientKeyFormatVersion     = 1
	clientKeyEpochOffset       = 1
	clientKeyPublicKeyOffset   = clientKeyEpochOffset + 4
	clientKeySignatureOffset   = clientKeyPublicKeyOffset + len(ExchangePublicKey{})
	clientKeyCertificateOffset = clientKeySignatureOffset + ed25519.SignatureSize

	// MaxSignedClientKeyBytes bounds a SignedClientKey. A usual one takes about 600 bytes.
	MaxSignedClientKeyBytes = clientKeyCertificateOffset + MaxCertificateBytes
)

// ComputeID returns the key's ID. It verifies nothing.
func (signed SignedClientKey) ComputeID() KeyID { return sha256.Sum256(signed) }

func formatClientKeyMessage(header, certificateDER []byte) []byte {
	return slices.Concat([]byte("pomona client key\x00"), header, certificateDER)
}

// SignClientKey certifies publicKey as this principal's for epoch. The result verifies only if the
// principal's role is RoleClient.
func (credential *Credential) SignClientKey(epoch Epoch, publicKey ExchangePublicKey) SignedClientKey {
	header := binary.BigEndian.AppendUint32([]byte{clientKeyFormatVersion}, uint32(epoch))
	header = append(header, publicKey[:]...)
	signature := ed25519.Sign(credential.privateKey.key, formatClientKeyMessage(header, credential.certificateDER))
	return slices.Concat(header, signature, credential.certificateDER)
}

// ClientKey is a verified SignedClientKey. It must not be modified.
type ClientKey struct {
	ID        KeyID
	Principal Principal
	Epoch     Epoch
	PublicKey ExchangePublicKey
	// Signed is the wire form, for passing the key on.
	Signed SignedClientKey
}

// VerifyClientKey checks that a client certified by its hospital signed the key, and that the
// certificate is valid during part of the key's epoch. It reads no clock, so all parties reach the
// same result. The caller must check that the result's Epoch is the one that it expects.
func (manifest *Manifest) VerifyClientKey(signed SignedClientKey) (*ClientKey, error) {
	if len(signed) <= clientKeyCertificateOffset || len(signed) > MaxSignedClientKeyBytes {
		return nil, fmt.Errorf("client key has %d bytes, expected %d to %d",
			len(signed), clientKeyCertificateOffset+1, MaxSignedClientKeyBytes)
	}
	if signed[0] != clientKeyFormatVersion {
		return nil, fmt.Errorf("client key's format version is %d, expected %d", signed[0], clientKeyFormatVersion)
	}
	certificateDER := signed[clientKeyCertificateOffset:]
	certificate, err := manifest.verifyIssuer(certificateDER)
	if err != nil {
		return nil, fmt.Errorf("client key: %w", err)
	}
	key := &ClientKey{
		ID:        signed.ComputeID(),
		Principal: certificate.Principal,
		Epoch:     Epoch(binary.BigEndian.Uint32(signed[clientKeyEpochOffset:])),
		PublicKey: ExchangePublicKey(signed[clientKeyPublicKeyOffset:clientKeySignatureOffset]),
		Signed:    bytes.Clone(signed),
	}
	if key.Principal.Role != RoleClient {
		return nil, fmt.Errorf("client key of %s: role is %s, expected %s", key.Principal, key.Principal.Role, RoleClient)
	}
	if key.Epoch < GetEpoch(certificate.NotBefore) || key.Epoch > GetEpoch(certificate.NotAfter) {
		return nil, fmt.Errorf("client key of %s: epoch is %d, expected the certificate's %d to %d",
			key.Principal, key.Epoch, GetEpoch(certificate.NotBefore), GetEpoch(certificate.NotAfter))
	}
	message := formatClientKeyMessage(signed[:clientKeySignatureOffset], certificateDER)
	if !ed25519.Verify(certificate.PublicKey[:], message, signed[clientKeySignatureOffset:clientKeyCertificateOffset]) {
		return nil, fmt.Errorf("client key of %s: signature does not match the certificate", key.Principal)
	}
	if err := key.PublicKey.validate(); err != nil {
		return nil, fmt.Errorf("client key of %s: %w", key.Principal, err)
	}
	return key, nil
}

// ClientKeyCache verifies each client key once, and finds verified keys by ID. It is safe for
// concurrent use, and all agents of a process may share one.
//
// Eviction is first in, first out. Keys become useless in the order of their epochs, so recency
// would add little, and a lookup needs only the read lock.
type ClientKeyCache struct {
	manifests     *ManifestStore
	capacity      int
	verifications singleflight.Group

	mutex sync.RWMutex // guards the fields below
	// entries and insertionOrder hold the same IDs, at most capacity of them.
	entries        map[KeyID]clientKeyEntry
	insertionOrder []KeyID
}

// clientKeyEntry is valid only while manifest, which verified key, is current.
type clientKeyEntry struct {
	key      *ClientKey
	manifest *Manifest
}

// NewClientKeyCache returns a cache of at most capacity keys. It grows on demand, by about 1 kB a key.
func NewClientKeyCache(manifests *ManifestStore, capacity int) *ClientKeyCache {
	if capacity < 1 {
		panic(fmt.Sprintf("client key cache capacity is %d, expected at least 1", capacity))
	}
	return &ClientKeyCache{manifests: manifests, capacity: capacity, entries: map[KeyID]clientKeyEntry{}}
}

// FindKey returns the verified key with this ID, if the cache holds it.
func (cache *ClientKeyCache) FindKey(id KeyID) (*ClientKey, bool) {
	cache.mutex.RLock()
	entry := cache.entries[id]
	cache.mutex.RUnlock()
	if entry.manifest != cache.manifests.GetManifest() {
		return nil, false
	}
	return entry.key, true
}

// VerifyKey is Manifest.VerifyClientKey with cached successes. It does not retain signed.
func (cache *ClientKeyCache) VerifyKey(signed SignedClientKey) (*ClientKey, error) {
	id := signed.ComputeID()
	if key, found := cache.FindKey(id); found {
		return key, nil
	}
	result, err, _ := cache.verifications.Do(string(id[:]), func() (any, error) {
		manifest := cache.manifests.GetManifest()
		key, err := manifest.VerifyClientKey(signed)
		if err == nil {
			cache.insertEntry(clientKeyEntry{key, manifest})
		}
		return key, err
	})
	return result.(*ClientKey), err
}

func (cache *ClientKeyCache) insertEntry(entry clientKeyEntry) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if _, found := cache.entries[entry.key.ID]; !found {
		if len(cache.insertionOrder) == cache.capacity {
			delete(cache.entries, cache.insertionOrder[0])
			cache.insertionOrder = cache.insertionOrder[1:]
		}
		cache.insertionOrder = append(cache.insertionOrder, entry.key.ID)
	}
	cache.entries[entry.key.ID] = entry
}
