package keyspaceexport

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// encodeExport returns a response with one page for each key.
func encodeExport(keys ...string) []byte {
	var body bytes.Buffer
	for _, key := range keys {
		testutil.Must(protodelim.MarshalTo(&body, &statev1.KeySpacePage{Pairs: []*statev1.KeyValuePair{{Key: []byte(key)}}}))
	}
	testutil.Must(protodelim.MarshalTo(&body, &statev1.KeySpacePage{}))
	return body.Bytes()
}

func TestEveryTruncationOfAnExportFails(t *testing.T) {
	body := encodeExport("a", "b")
	for length := range len(body) + 1 {
		_, err := readPages(bytes.NewReader(body[:length]), func() {}, func(*statev1.KeyValuePair) error { return nil })
		if (err == nil) != (length == len(body)) {
			t.Errorf("error is %v for %d of %d bytes", err, length, len(body))
		}
	}
}

func FuzzReadPages(f *testing.F) {
	f.Add(encodeExport("a", "b", "b"))
	f.Add(encodeExport(""))
	f.Fuzz(func(t *testing.T, body []byte) {
		var previousKey []byte
		_, _ = readPages(bytes.NewReader(body), func() {}, func(pair *statev1.KeyValuePair) error {
			if bytes.Compare(pair.Key, previousKey) <= 0 {
				t.Errorf("key %q follows key %q", pair.Key, previousKey)
			}
			previousKey = pair.Key
			return nil
		})
	})
}
