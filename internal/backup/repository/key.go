package repository

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
)

// Key encrypts and authenticates a repository. It is safe for concurrent use.
//
// An object is an age file that contains one Zstandard frame. age does not authenticate the sender, so the reader also
// checks an HMAC of each object's content, under a key that is derived from the age identity.
type Key struct {
	identity  *age.HybridIdentity
	recipient age.Recipient
	digestKey []byte
	// encoder is nil in the result of WithoutCompression.
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// MaxKeyBytes is far above the size of a key file.
const MaxKeyBytes = 4096

// compressionWindowBytes is the longest distance of a match. The encoder keeps twice that for each CPU as long as the key
// lives, which with the library's default of 4 MiB is a large part of a ledger node's heap.
const compressionWindowBytes = 512 << 10

// GenerateKey returns the content of a new key file, which is an age identity file.
func GenerateKey() ([]byte, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	return []byte(identity.String() + "\n"), nil
}

// ParseKey parses a result of [GenerateKey].
func ParseKey(file []byte) (*Key, error) {
	identity, err := age.ParseHybridIdentity(string(bytes.TrimSpace(file)))
	if err != nil {
		// The library's error can quote part of the secret.
		return nil, errors.New("not a backup key, expected a file that 'pomona backup keygen' wrote")
	}
	digestKey, digestErr := hkdf.Key(sha256.New, []byte(identity.String()), nil, "pomona backup digest", sha256.Size)
	encoder, encoderErr := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(compressionWindowBytes))
	decoder, decoderErr := zstd.NewReader(nil,
		zstd.WithDecoderMaxMemory(objectstore.MaxObjectBytes), zstd.WithDecoderConcurrency(0))
	key := &Key{identity, identity.Recipient(), digestKey, encoder, decoder}
	return key, errors.Join(digestErr, encoderErr, decoderErr)
}

// FormatFile returns the content of the key's file.
func (key *Key) FormatFile() []byte { return []byte(key.identity.String() + "\n") }

// WithoutCompression returns the same key for sealing models. Noised weights do not compress, and the attempt would take most
// of the time. Any key opens the result.
func (key *Key) WithoutCompression() *Key {
	copied := *key
	copied.encoder = nil
	return &copied
}

// computeDigest covers collection, so that a chunk is never accepted as an index.
func (key *Key) computeDigest(collection string, content []byte) []byte {
	digest := hmac.New(sha256.New, key.digestKey)
	digest.Write([]byte(collection + "/"))
	digest.Write(content)
	return digest.Sum(nil)
}

var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (key *Key) encryptObject(content []byte) ([]byte, error) {
	compressed := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(compressed)
	if key.encoder == nil {
		*compressed = appendRawFrame((*compressed)[:0], content)
	} else {
		*compressed = key.encoder.EncodeAll(content, slices.Grow((*compressed)[:0], key.encoder.MaxEncodedSize(len(content))))
	}
	// age adds a header of under 2 KiB, and 16 bytes to each 64 KiB.
	object := bytes.NewBuffer(make([]byte, 0, len(*compressed)+len(*compressed)/4096+2048))
	writer, err := age.Encrypt(object, key.recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(*compressed)
	err = errors.Join(err, writer.Close())
	return object.Bytes(), err
}

// appendRawFrame appends a Zstandard frame whose blocks are not compressed. content must not be empty.
func appendRawFrame(frame, content []byte) []byte {
	const maxBlockBytes, blockHeaderBytes = 128 << 10, 3
	frame = slices.Grow(frame, zstd.HeaderMaxSize+len(content)+blockHeaderBytes*(1+len(content)/maxBlockBytes))
	// AppendTo does not fail.
	frame, _ = (&zstd.Header{WindowSize: maxBlockBytes, HasFCS: true, FrameContentSize: uint64(len(content))}).AppendTo(frame)
	for len(content) > 0 {
		// A block's header has its size above two zero bits for the type, and a bit that marks the last block.
		size := min(len(content), maxBlockBytes)
		header := size << 3
		if size == len(content) {
			header |= 1
		}
		frame, content = append(append(frame, byte(header), byte(header>>8), byte(header>>16)), content[:size]...), content[size:]
	}
	return frame
}

func (key *Key) decryptObject(object []byte) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(object), key.identity)
	if err != nil {
		return nil, fmt.Errorf("its header is damaged, or it was encrypted with another key: %w", err)
	}
	compressed, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return key.decoder.DecodeAll(compressed, nil)
}
