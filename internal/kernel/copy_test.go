package kernel

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAppendVectorEqualsAppend(t *testing.T) {
	for _, size := range []int{0, copyPartBytes, copyPartBytes + 1, 3 * copyPartBytes} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		if appended := AppendVector([]byte("prefix"), data); !bytes.Equal(appended, append([]byte("prefix"), data...)) {
			t.Errorf("the result for %d bytes differs from that of append", size)
		}
	}
}
