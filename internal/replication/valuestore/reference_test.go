package valuestore

import (
	"math/rand/v2"
	"testing"
)

func TestSelectPartEqualsReferenceToThePart(t *testing.T) {
	for _, length := range []int{4, 100, 1<<20 + 37} {
		value := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for _, start := range []int{0, 1, length / 2, length - 1} {
			for _, end := range []int{length - 1, length} {
				expected := MakeReference(9+int64(start), value[start:end])
				if part := MakeReference(9, value).SelectPart(value, start, end); part != expected {
					t.Errorf("the part [%d, %d) of %d bytes is %+v, expected %+v", start, end, length, part, expected)
				}
			}
		}
	}
}
