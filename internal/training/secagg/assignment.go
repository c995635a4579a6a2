package secagg

import (
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// Assignment is what one client needs to mask. The client cannot check the
// neighbors, and need not: its shares name them, and a trustee that derives
// other neighbors from the roster does not sign.
type Assignment struct {
	Context     Context
	ClientIndex uint32
	// Proof shows that the client's entry is in Context.RosterHash.
	Proof []Hash
	// Neighbors is in ascending order.
	Neighbors []KeyID
}

// EncodeBytes returns the encoding that ParseAssignment reads.
func (assignment *Assignment) EncodeBytes() []byte { return encodeValue(assignment) }

// GetSealedSharesSize returns the length of the sealed shares that the client must upload.
func (assignment *Assignment) GetSealedSharesSize() int {
	return len(assignment.Context.ListTrustees()) * getSealedSize(len(assignment.Neighbors))
}

// ParseAssignment decodes and validates an assignment.
func ParseAssignment(encoded []byte) (*Assignment, error) {
	assignment := &Assignment{}
	if err := decodeValue("assignment", encoded, assignment); err != nil {
		return nil, err
	}
	return assignment, nil
}

func (assignment *Assignment) validateFields() error {
	if err := assignment.Context.validateFields(); err != nil {
		return err
	}
	otherCount := int(assignment.Context.ClientCount) - 1
	if low, high := min(minDegree, otherCount), min(maxDegree, otherCount); len(assignment.Neighbors) < low ||
		len(assignment.Neighbors) > high {
		return fmt.Errorf("assignment has %d Neighbors, expected %d to %d", len(assignment.Neighbors), low, high)
	}
	for index := 1; index < len(assignment.Neighbors); index++ {
		if compareKeyIDs(assignment.Neighbors[index-1], assignment.Neighbors[index]) >= 0 {
			return fmt.Errorf("assignment Neighbors[%d] is %s, expected strictly ascending key IDs", index, assignment.Neighbors[index])
		}
	}
	return nil
}

// writeFields writes this layout:
//
//	          Context
//	4         ClientIndex
//	u16 list  Proof
//	u16 list  Neighbors
func (assignment *Assignment) writeFields(builder *cryptobyte.Builder) {
	assignment.Context.writeFields(builder)
	assignment.writeClientFields(builder)
}

func (assignment *Assignment) writeClientFields(builder *cryptobyte.Builder) {
	builder.AddUint32(assignment.ClientIndex)
	writeList(builder, assignment.Proof, func(hash *Hash) []byte { return hash[:] })
	writeList(builder, assignment.Neighbors, func(id *KeyID) []byte { return id[:] })
}

func (assignment *Assignment) readFields(input *cryptobyte.String) error {
	if err := assignment.Context.readFields(input); err != nil {
		return err
	}
	if !input.ReadUint32(&assignment.ClientIndex) ||
		!readList(input, &assignment.Proof, func(hash *Hash) []byte { return hash[:] }) ||
		!readList(input, &assignment.Neighbors, func(id *KeyID) []byte { return id[:] }) {
		return errTruncated
	}
	return nil
}
