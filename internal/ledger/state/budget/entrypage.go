package budget

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// entryPage has the template numbers of one page's slots. A slot's numbers ascend, and none is zero.
//
//	per slot: its first number:2, or zero
//	per further number, in ascending order: the slot's offset in the page << 16 | number:4
type entryPage struct {
	firstNumbers [pageSlotCount]uint16
	// furtherNumbers is split into buckets of slots, so that an insertion moves few elements.
	furtherNumbers [pageSlotCount / entryBucketSlotCount][]uint32
	isDirty        bool
}

const (
	entryBucketSlotCount = 256
	firstNumbersSize     = 2 * pageSlotCount
	furtherNumberSize    = 4
)

// findFurtherNumbers returns the bucket of the slot at offset, and the range of the slot's elements in it.
func (page *entryPage) findFurtherNumbers(offset uint32) (bucket *[]uint32, start, end int) {
	bucket = &page.furtherNumbers[offset/entryBucketSlotCount]
	start, _ = slices.BinarySearch(*bucket, offset<<16)
	for end = start; end < len(*bucket) && (*bucket)[end]>>16 == offset; {
		end++
	}
	return bucket, start, end
}

// appendNumbers appends the numbers of the slot at offset. page may be nil.
func (page *entryPage) appendNumbers(numbers []uint16, offset uint32) []uint16 {
	if page == nil || page.firstNumbers[offset] == 0 {
		return numbers
	}
	numbers = append(numbers, page.firstNumbers[offset])
	bucket, start, end := page.findFurtherNumbers(offset)
	for _, element := range (*bucket)[start:end] {
		numbers = append(numbers, uint16(element))
	}
	return numbers
}

// setNumbers replaces the numbers of the slot at offset. It sorts numbers, which must be distinct.
func (page *entryPage) setNumbers(offset uint32, numbers []uint16) {
	slices.Sort(numbers)
	hadNumber := page.firstNumbers[offset] != 0
	if page.firstNumbers[offset], page.isDirty = 0, true; len(numbers) > 0 {
		page.firstNumbers[offset], numbers = numbers[0], numbers[1:]
	}
	if !hadNumber && len(numbers) == 0 {
		return
	}
	elements := make([]uint32, 0, 8)
	for _, number := range numbers {
		elements = append(elements, offset<<16|uint32(number))
	}
	bucket, start, end := page.findFurtherNumbers(offset)
	*bucket = slices.Replace(*bucket, start, end, elements...)
}

func (page *entryPage) encodePage() []byte {
	size := firstNumbersSize
	for _, bucket := range page.furtherNumbers {
		size += furtherNumberSize * len(bucket)
	}
	encoded := make([]byte, 0, size)
	for _, number := range &page.firstNumbers {
		encoded = binary.LittleEndian.AppendUint16(encoded, number)
	}
	for _, bucket := range page.furtherNumbers {
		for _, element := range bucket {
			encoded = binary.LittleEndian.AppendUint32(encoded, element)
		}
	}
	return encoded
}

func decodeEntryPage(encoded []byte, templateCount int) (*entryPage, error) {
	if len(encoded) < firstNumbersSize || len(encoded)%furtherNumberSize != 0 {
		return nil, fmt.Errorf("it has %d bytes, expected at least %d and a multiple of %d", len(encoded), firstNumbersSize, furtherNumberSize)
	}
	page := new(entryPage)
	for offset := range page.firstNumbers {
		page.firstNumbers[offset] = binary.LittleEndian.Uint16(encoded[2*offset:])
	}
	maxNumber := slices.Max(page.firstNumbers[:])
	var previous uint32
	for elements := encoded[firstNumbersSize:]; len(elements) > 0; elements = elements[furtherNumberSize:] {
		element := binary.LittleEndian.Uint32(elements)
		offset, number := element>>16, uint16(element)
		if element <= previous || offset >= pageSlotCount || page.firstNumbers[offset] == 0 || number <= page.firstNumbers[offset] {
			return nil, fmt.Errorf("number %d of the slot at offset %d is out of order", number, offset)
		}
		bucket := &page.furtherNumbers[offset/entryBucketSlotCount]
		*bucket, previous, maxNumber = append(*bucket, element), element, max(maxNumber, number)
	}
	if int(maxNumber) > templateCount {
		return nil, fmt.Errorf("it has template number %d, expected at most %d", maxNumber, templateCount)
	}
	return page, nil
}
