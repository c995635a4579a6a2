package transport

// recordHeaderSize is that of a TLS record, whose last two bytes are the payload's big-endian length.
const recordHeaderSize = 5

// recordCursor is a position in a stream of TLS records. crypto/tls serializes the reads.
type recordCursor struct {
	headerByteCount int
	// remainingBytes is valid once the header is complete.
	remainingBytes uint16
}

// Read stops at the end of a record's header or payload. Given part of the next record, crypto/tls
// would copy it once more, and double its buffer for the life of the connection.
func (conn *peerConn) Read(buffer []byte) (byteCount int, err error) {
	cursor := &conn.cursor
	if cursor.headerByteCount < recordHeaderSize {
		byteCount, err = conn.Conn.Read(buffer[:min(len(buffer), recordHeaderSize-cursor.headerByteCount)])
		cursor.headerByteCount += byteCount
		for _, value := range buffer[:byteCount] {
			cursor.remainingBytes = cursor.remainingBytes<<8 | uint16(value)
		}
	} else {
		byteCount, err = conn.Conn.Read(buffer[:min(len(buffer), int(cursor.remainingBytes))])
		cursor.remainingBytes -= uint16(byteCount)
	}
	if byteCount > 0 {
		conn.readCount.Add(1)
	}
	if *cursor == (recordCursor{recordHeaderSize, 0}) {
		cursor.headerByteCount = 0
	}
	return byteCount, err
}
