package service

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// A large value arrives in parts, each in a call of its own, and its end in the call that refers to it. So a node holds one
// part at a time. Each part is committed in the group's log, and the group accepts the command only if it has all of them.
// Nobody can read a value before that.

// maxPartBytes bounds the log entries that one call proposes at a time.
const maxPartBytes = 8 * decision.ChunkSize

// StageRoundValue implements LedgerService.
func (service *Service) StageRoundValue(
	ctx context.Context, request *pomonav1.StageRoundValueRequest,
) (*pomonav1.StageRoundValueResponse, error) {
	study, err := service.findStudy(ctx, request.Attempt.GetStudy())
	if err != nil {
		return nil, err
	}
	staging := &coordinator.Staging{Kind: statev1.BlobKind_BLOB_KIND_MODEL}
	if !request.IsModel {
		if err := study.checkSumSize(request.Attempt.GetRound(), request.Part.GetSizeBytes()); err != nil {
			return nil, err
		}
		staging.Kind = statev1.BlobKind_BLOB_KIND_SEALED_SUM
	}
	return &pomonav1.StageRoundValueResponse{}, service.stagePart(ctx, study.group, staging, request.Part, decision.MaxBlobSize)
}

// StageInitialWeights implements LedgerService.
func (service *Service) StageInitialWeights(
	ctx context.Context, request *pomonav1.StageInitialWeightsRequest,
) (*pomonav1.StageInitialWeightsResponse, error) {
	if err := studyspec.ValidateName(request.Study); err != nil {
		return nil, asInvalidArgument(err)
	}
	group, err := service.router.FindStudyGroup(ctx, request.Study)
	if err != nil {
		return nil, err
	}
	return &pomonav1.StageInitialWeightsResponse{}, service.stagePart(ctx, group, newTenantStaging(ctx), request.Part, studyspec.MaxWeightsBytes)
}

func (service *Service) stagePart(
	ctx context.Context, group sharding.GroupID, staging *coordinator.Staging, part *pomonav1.ValuePart, maxSizeBytes uint64,
) error {
	if err := service.requireVersion(clusterversion.Fifth, "a value in parts"); err != nil {
		// The caller sends the value whole, instead of retrying.
		return apierror.New(apierror.InvalidArgument, "%s", apierror.GetDetail(err).GetMessage())
	}
	sizeBytes, offsetBytes, dataBytes := part.GetSizeBytes(), part.GetOffsetBytes(), uint64(len(part.GetData()))
	switch {
	case sizeBytes > maxSizeBytes:
		return apierror.New(apierror.InvalidArgument, "part.size_bytes is %d, expected at most %d", sizeBytes, maxSizeBytes)
	case dataBytes == 0 || dataBytes > maxPartBytes || dataBytes%decision.ChunkSize != 0:
		return apierror.New(apierror.InvalidArgument, "part.data has %d bytes, expected a positive multiple of %d up to %d",
			dataBytes, decision.ChunkSize, maxPartBytes)
	case offsetBytes%decision.ChunkSize != 0 || offsetBytes >= sizeBytes || offsetBytes+dataBytes >= sizeBytes:
		return apierror.New(apierror.InvalidArgument,
			"part.offset_bytes is %d, expected a multiple of %d at which %d bytes end before size_bytes %d",
			offsetBytes, decision.ChunkSize, dataBytes, sizeBytes)
	}
	blob := &statev1.Blob{Id: deriveBlobID(ctx, part.Id), SizeBytes: sizeBytes}
	return service.coordinator.StageRange(ctx, group, staging, blob, offsetBytes, part.Data)
}

// deriveBlobID keeps a caller from naming another's blob.
func deriveBlobID(ctx context.Context, valueID uint64) uint64 {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %d", transport.GetPrincipal(ctx), valueID))
	return max(binary.BigEndian.Uint64(hash[:]), 1)
}

// requestValue is a value of a request, whose start may be staged.
type requestValue struct {
	// field is its name in errors.
	field string
	// prefix may be nil.
	prefix *pomonav1.StagedPrefix
	suffix []byte
}

// checkPrefix must precede the other methods.
func (value requestValue) checkPrefix() error {
	if value.prefix == nil {
		return nil
	}
	if sizeBytes := value.prefix.SizeBytes; sizeBytes == 0 || sizeBytes%decision.ChunkSize != 0 || sizeBytes >= decision.MaxBlobSize {
		return apierror.New(apierror.InvalidArgument, "the staged prefix of %s has %d bytes, expected a positive multiple of %d below %d",
			value.field, sizeBytes, decision.ChunkSize, decision.MaxBlobSize)
	}
	return checkLength(value.field, len(value.suffix), 1, decision.MaxBlobSize-int(value.prefix.SizeBytes))
}

func (value requestValue) getSize() int { return int(value.prefix.GetSizeBytes()) + len(value.suffix) }

// addToStaging returns the blob of the whole value.
func (value requestValue) addToStaging(ctx context.Context, staging *coordinator.Staging) *statev1.Blob {
	if value.prefix == nil {
		return staging.AddBlob(value.suffix)
	}
	return staging.AddSuffix(deriveBlobID(ctx, value.prefix.Id), value.prefix.SizeBytes, value.suffix)
}

// scanValue passes the whole value to scan, which gets one chunk of the prefix at a time. An error of scan is the caller's fault.
func (service *Service) scanValue(ctx context.Context, group sharding.GroupID, value requestValue, scan func(io.Reader) error) error {
	prefix := &prefixReader{sizeBytes: value.prefix.GetSizeBytes(), readChunk: func(offsetBytes uint64) ([]byte, error) {
		blob := &statev1.Blob{Id: deriveBlobID(ctx, value.prefix.Id), SizeBytes: uint64(value.getSize())}
		return service.coordinator.ReadStagedChunk(ctx, group, blob, offsetBytes)
	}}
	err := scan(io.MultiReader(prefix, bytes.NewReader(value.suffix)))
	if prefix.err != nil {
		return prefix.err
	} else if err != nil {
		return apierror.New(apierror.InvalidArgument, "%s: %v", value.field, err)
	}
	return nil
}

type prefixReader struct {
	sizeBytes, offsetBytes uint64
	readChunk              func(offsetBytes uint64) ([]byte, error)
	// unread is the rest of the chunk that ends at offsetBytes.
	unread []byte
	err    error
}

func (reader *prefixReader) Read(buffer []byte) (int, error) {
	if len(reader.unread) == 0 {
		if reader.offsetBytes == reader.sizeBytes {
			return 0, io.EOF
		}
		if reader.unread, reader.err = reader.readChunk(reader.offsetBytes); reader.err != nil {
			return 0, reader.err
		}
		reader.offsetBytes += decision.ChunkSize
	}
	byteCount := copy(buffer, reader.unread)
	reader.unread = reader.unread[byteCount:]
	return byteCount, nil
}
