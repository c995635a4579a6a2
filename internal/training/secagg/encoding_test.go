package secagg_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func deriveParameters(t *testing.T, context *secagg.Context) quantization.Parameters {
	parameters, err := quantization.DeriveParameters(context.Study.Settings, int(context.ClientCount), int(context.LargestHospitalSize))
	testutil.RequireNoError(t, err)
	return parameters
}

// A change here makes committed rounds unreadable, and needs a new format version.
func TestContextEncodingIsStable(t *testing.T) {
	context := secagg.Context{
		Study: secagg.Study{Name: "sepsis", SpecificationHash: secagg.Hash{1}, Settings: quantization.Settings{
			ParameterCount: 1000, ClipNorm: 1.5, NoiseMultiplier: 2, MaxCohortSize: 5000, MaxDropout: 0.3,
		}},
		Round:         2,
		Attempt:       3,
		Epoch:         4,
		WeightsHash:   secagg.Hash{5},
		TrusteeNonces: []secagg.Nonce{{6}, {}, {7}, {8}},
		Deployment: identity.DeploymentID{
			9,
		},
		CommitteeHash:       secagg.Hash{10},
		RosterHash:          secagg.Hash{11},
		ClientCount:         40,
		LargestHospitalSize: 12,
	}
	context.Parameters = deriveParameters(t, &context)
	const expectedSeed = "eaffdff91bc2d551d874d32744697992995db18f867648cea78d7c01d78b94b3"
	if seed := fmt.Sprintf("%x", context.DeriveRotationSeed()); seed != expectedSeed {
		t.Errorf("rotation seed is %s, expected %s", seed, expectedSeed)
	}
}

func TestEveryRecordBitIsCheckedOrChangesTheDigest(t *testing.T) {
	closed := newFixture(t, 4, 2, 2, 2).startAttempt(t, 8).FinishUploads(t, 1)
	encoded := closed.Record.EncodeBytes()
	for bit := range 8 * len(encoded) {
		changed := slices.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		if record, err := secagg.ParseRecord(changed); err == nil && record.ComputeDigest() == closed.Digest {
			t.Errorf("bit %d does not change the digest", bit)
		}
	}
	for size := range len(encoded) {
		if _, err := secagg.ParseRecord(encoded[:size]); err == nil {
			t.Errorf("a prefix of %d bytes was accepted", size)
		}
	}
	_, err := secagg.ParseRecord(append(encoded, 0))
	requireErrorText(t, err, "1 trailing bytes")
}

func TestNewRoundRefusesInvalidRosters(t *testing.T) {
	fixture := newFixture(t, 4, 2, 1, 1)
	var entries []secagg.RosterEntry
	for _, member := range fixture.Members {
		entries = append(entries, secagg.RosterEntry{Key: member.Key})
	}
	if _, err := secagg.NewRoster(entries[:3]); !errors.Is(err, secagg.ErrTooFewHospitals) {
		t.Errorf("2 hospitals: error %v, expected ErrTooFewHospitals", err)
	}
	restarted := fixture.NewMember(t, "client/hospital-0/agent-0", identity.GenerateExchangeKey())
	_, err := secagg.NewRoster(append(slices.Clone(entries), secagg.RosterEntry{Key: restarted.Key}))
	requireErrorText(t, err, "repeats client/hospital-0/agent-0")
	_, err = secagg.NewRoster(make([]secagg.RosterEntry, secagg.MaxClientCount+1))
	requireErrorText(t, err, "32769 clients")

	roster, err := secagg.NewRoster(entries)
	testutil.RequireNoError(t, err)
	context := fixture.newContext(t, 4)
	_, err = secagg.NewRound(fixture.Committee, context, roster)
	requireErrorText(t, err, "has Epoch")
	clear(context.TrusteeNonces[:2])
	if _, err := secagg.NewRound(fixture.Committee, context, roster); !errors.Is(err, secagg.ErrNoQuorum) {
		t.Errorf("2 trustee nonces: error %v, expected ErrNoQuorum", err)
	}
}

func TestRoundEncodesTheSameAssignment(t *testing.T) {
	attempt := newFixture(t, 4, 2, 2, 2).startAttempt(t, 8)
	for clientIndex := range attempt.Roster.GetClientCount() {
		if encoded, expected := attempt.EncodeAssignment(
			clientIndex,
		), attempt.GetAssignment(
			clientIndex,
		).EncodeBytes(); !bytes.Equal(
			encoded,
			expected,
		) {
			t.Errorf("assignment of client %d is %x, expected %x", clientIndex, encoded, expected)
		}
	}
}

func FuzzParseAssignment(f *testing.F) {
	f.Add(newFixture(f, 4, 2, 2, 2).startAttempt(f, 8).GetAssignment(0).EncodeBytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if assignment, err := secagg.ParseAssignment(encoded); err == nil && !bytes.Equal(assignment.EncodeBytes(), encoded) {
			t.Errorf("%x is accepted but not canonical", encoded)
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	f.Add(newFixture(f, 4, 2, 2, 2).startAttempt(f, 8).FinishUploads(f, 1).Record.EncodeBytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, err := secagg.ParseRecord(encoded); err == nil && !bytes.Equal(record.EncodeBytes(), encoded) {
			t.Errorf("%x is accepted but not canonical", encoded)
		}
	})
}

// Each fuzzing process has its own keys, so the input is a mask over a valid request.
func FuzzPrepare(f *testing.F) {
	fixture := newFixture(f, 4, 2, 2, 2)
	attempt := fixture.startAttempt(f, 8)
	closed := attempt.FinishUploads(f, 1)
	fixture.commitRound(f, attempt, closed, []int{0})
	f.Add(uint8(0), uint16(0), []byte{0})
	f.Add(uint8(1), uint16(40), []byte{1})
	f.Add(uint8(2), uint16(559), []byte{0, 0})
	f.Fuzz(func(t *testing.T, fieldIndex uint8, offset uint16, mask []byte) {
		request := proto.CloneOf(closed.BuildPrepareRequest(0))
		field := []*[]byte{&request.Record, &request.Roster, &request.SealedShares}[fieldIndex%3]
		start := int(offset) % len(*field)
		*field = append(*field, make([]byte, max(0, start+len(mask)-len(*field)))...)
		for index, value := range mask {
			(*field)[start+index] ^= value
		}
		response, _ := fixture.trustees[0].Prepare(request, closed.Record.Context.Study)
		if isSigned, expected := response.GetSignature() != nil, proto.Equal(request, closed.BuildPrepareRequest(0)); isSigned != expected {
			t.Errorf("signed is %t, expected %t", isSigned, expected)
		}
	})
}
