package secagg

import (
	"bytes"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// CheckCoordinateCount is the number of coordinates that follow the encoded
// update and carry zero. A wrong seed passes with probability 2^-128.
const CheckCoordinateCount = 4

// Context is everything that the parties of one attempt must agree on. Every
// seed and sealed share is bound to its hash.
type Context struct {
	Study       Study
	Round       uint64
	Attempt     uint32
	Epoch       identity.Epoch
	WeightsHash Hash
	// TrusteeNonces has one element for each trustee. The zero Nonce marks a
	// trustee that was unreachable and takes no part in the attempt.
	TrusteeNonces []Nonce

	// NewRound sets the remaining fields.

	Deployment          identity.DeploymentID
	CommitteeHash       Hash
	RosterHash          Hash
	ClientCount         uint32
	LargestHospitalSize uint32
	// Parameters is always derived locally, from Study.Settings and the two counts.
	Parameters quantization.Parameters
}

// GetMaskedLength returns the length of a masked vector: the encoded update and
// the check coordinates.
func (context *Context) GetMaskedLength() int {
	return context.Study.Settings.GetVectorLength() + CheckCoordinateCount
}

// ListTrustees returns the ascending indexes of the trustees that have a nonce.
func (context *Context) ListTrustees() []int {
	var indexes []int
	for index, nonce := range context.TrusteeNonces {
		if nonce != (Nonce{}) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// DeriveRotationSeed returns the public seed of the attempt's Hadamard rotation.
func (context *Context) DeriveRotationSeed() [quantization.SeedSize]byte {
	return computeHash(labelRotationSeed, encodeValue(context))
}

func (context *Context) computeHash() Hash {
	return computeHash(labelContext, encodeValue(context))
}

func (context *Context) deriveParameters() (quantization.Parameters, error) {
	return quantization.DeriveParameters(context.Study.Settings, int(context.ClientCount), int(context.LargestHospitalSize))
}

func (context *Context) validateFields() error {
	if len(context.Study.Name) > maxNameLength {
		return fmt.Errorf("context has a study name of %d bytes, expected at most %d", len(context.Study.Name), maxNameLength)
	}
	if context.ClientCount < MinHospitalCount || context.ClientCount > MaxClientCount {
		return fmt.Errorf("context ClientCount is %d, expected %d to %d", context.ClientCount, MinHospitalCount, MaxClientCount)
	}
	parameters, err := context.deriveParameters()
	if err != nil {
		return fmt.Errorf("context: %w", err)
	}
	if context.Parameters != parameters {
		return fmt.Errorf("context Parameters are %+v, expected %+v", context.Parameters, parameters)
	}
	if err := checkTrusteeCount(len(context.TrusteeNonces)); err != nil {
		return fmt.Errorf("context TrusteeNonces: %w", err)
	}
	if nonceCount, quorum := len(context.ListTrustees()), computeQuorum(len(context.TrusteeNonces)); nonceCount < quorum {
		return fmt.Errorf("context has %d nonzero TrusteeNonces, expected at least %d: %w", nonceCount, quorum, ErrNoQuorum)
	}
	return nil
}

// listIdentifiers returns the byte arrays of a context in the order of their encoding.
func (context *Context) listIdentifiers() [5][]byte {
	return [...][]byte{
		context.Deployment[:],
		context.CommitteeHash[:],
		context.Study.SpecificationHash[:],
		context.WeightsHash[:],
		context.RosterHash[:],
	}
}

// writeFields writes the canonical encoding. Here and in the other layouts,
// numbers are big-endian and "uN list" is a list after its N-bit byte length.
//
//	144       listIdentifiers
//	8         Round
//	4 each    Attempt, Epoch, ClientCount, LargestHospitalSize, ParameterCount, MaxCohortSize
//	8 each    ClipNorm, NoiseMultiplier, MaxDropout, as IEEE 754 bits
//	u8 list   study name
//	u16 list  TrusteeNonces
//	          Parameters.AppendCanonical, so that a party that would derive
//	          other parameters cannot parse the context
func (context *Context) writeFields(builder *cryptobyte.Builder) {
	for _, identifier := range context.listIdentifiers() {
		builder.AddBytes(identifier)
	}
	settings := context.Study.Settings
	builder.AddUint64(context.Round)
	for _, value := range [...]uint32{context.Attempt, uint32(context.Epoch), context.ClientCount, context.LargestHospitalSize, uint32(settings.ParameterCount), uint32(settings.MaxCohortSize)} {
		builder.AddUint32(value)
	}
	for _, value := range [...]float64{settings.ClipNorm, settings.NoiseMultiplier, settings.MaxDropout} {
		builder.AddUint64(math.Float64bits(value))
	}
	builder.AddUint8LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(context.Study.Name)) })
	writeList(builder, context.TrusteeNonces, func(nonce *Nonce) []byte { return nonce[:] })
	builder.AddBytes(context.Parameters.AppendCanonical(nil))
}

func (context *Context) readFields(input *cryptobyte.String) error {
	isComplete, settings := true, &context.Study.Settings
	for _, identifier := range context.listIdentifiers() {
		isComplete = isComplete && input.CopyBytes(identifier)
	}
	isComplete = isComplete && input.ReadUint64(&context.Round)
	var parameterCount, maxCohortSize uint32
	for _, field := range [...]*uint32{&context.Attempt, (*uint32)(&context.Epoch), &context.ClientCount, &context.LargestHospitalSize, &parameterCount, &maxCohortSize} {
		isComplete = isComplete && input.ReadUint32(field)
	}
	for _, field := range [...]*float64{&settings.ClipNorm, &settings.NoiseMultiplier, &settings.MaxDropout} {
		var bits uint64
		isComplete = isComplete && input.ReadUint64(&bits)
		*field = math.Float64frombits(bits)
	}
	var name cryptobyte.String
	if !isComplete || !input.ReadUint8LengthPrefixed(&name) ||
		!readList(input, &context.TrusteeNonces, func(nonce *Nonce) []byte { return nonce[:] }) {
		return errTruncated
	}
	context.Study.Name, settings.ParameterCount, settings.MaxCohortSize = string(name), int(parameterCount), int(maxCohortSize)
	var err error
	if context.Parameters, err = context.deriveParameters(); err != nil {
		return err
	}
	expected := context.Parameters.AppendCanonical(nil)
	var actual []byte
	if !input.ReadBytes(&actual, len(expected)) {
		return errTruncated
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("encoded Parameters are %x, expected %x (%+v)", actual, expected, context.Parameters)
	}
	return nil
}
