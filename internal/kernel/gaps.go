package kernel

// DecodeGapPrefix decodes the start of a strictly ascending list into values, and returns how many values and bytes
// that is. Each value is encoded as a varint: the number of integers skipped since the previous value, or since zero.
//
// It has only a vector implementation, so the prefix can be empty, and the caller decodes the rest. It stops before
// any varint of more than four bytes or any value that exceeds 32 bits. It may overwrite all of values.
func DecodeGapPrefix(values []uint32, encoded []byte) (valueCount, byteCount int) {
	valueCount, byteCount = decodeGapsSIMD(values, encoded)
	for byteCount > 0 && encoded[byteCount-1] >= 0x80 {
		byteCount--
	}
	return valueCount, byteCount
}
