package patient

import "encoding/binary"

// MaxListedMemberCount is the most members that [AppendMembers] takes.
const MaxListedMemberCount = maxArrayLength

// AppendMembers appends the serialization, without run containers, of a set with these ascending members. Unlike
// [EncodeSet], it allocates nothing for each container.
func AppendMembers(encoded []byte, members []Index) []byte {
	if len(members) == 0 {
		return encoded
	}
	start := len(encoded)
	encoded = binary.LittleEndian.AppendUint64(encoded, plainCookie)
	containerCount := 0
	for first := 0; first < len(members); containerCount++ {
		end := first + 1
		for end < len(members) && members[end]>>keyShift == members[first]>>keyShift {
			end++
		}
		encoded, first = binary.LittleEndian.AppendUint32(encoded, members[first]>>keyShift|uint32(end-first-1)<<16), end
	}
	binary.LittleEndian.PutUint32(encoded[start+4:], uint32(containerCount))
	offset := uint32(8 + countDescriptorBytes(containerCount, false))
	for position := range containerCount {
		encoded = binary.LittleEndian.AppendUint32(encoded, offset)
		offset += 2 * (readUint16(encoded[start+8:], 2*position+1) + 1)
	}
	for _, member := range members {
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(member))
	}
	return encoded
}
