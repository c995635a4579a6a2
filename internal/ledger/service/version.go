package service

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// checkKnownFields refuses a request of a later release if this node would ignore one of its fields.
func checkKnownFields(ctx context.Context, request any) error {
	version := transport.GetCallerVersion(ctx)
	message, isMessage := request.(proto.Message)
	if version <= clusterversion.Current || !isMessage {
		return nil
	}
	encoded, err := proto.Marshal(message)
	if err == nil {
		_, err = versioned.GetSchema(message).ScanVersion(encoded)
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "the caller has version %d, and this ledger node has version %d: %v",
			version, clusterversion.Current, err)
	}
	return nil
}

// requireVersion returns an error that names feature until the cluster has minVersion.
func (service *Service) requireVersion(minVersion uint32, feature string) error {
	if version := service.members.Placements.GetClusterVersion(); version < minVersion {
		return apierror.New(apierror.Unavailable, "%s needs cluster version %d, and the cluster has version %d: upgrade every ledger node",
			feature, minVersion, version)
	}
	return nil
}

// sharesFifthVersion reports whether both the caller and the cluster have version 5.
func (service *Service) sharesFifthVersion(ctx context.Context) bool {
	return min(transport.GetCallerVersion(ctx), service.members.Placements.GetClusterVersion()) >= clusterversion.Fifth
}

func isThirdVersionCaller(ctx context.Context) bool {
	return transport.GetCallerVersion(ctx) == clusterversion.Third
}

// maxFormatsByCallerVersion has the latest format_version of a study that each earlier release parses.
var maxFormatsByCallerVersion = map[uint32]uint32{clusterversion.Third: 1, clusterversion.Fourth: evaluation.FormatVersion}

// adaptListedStudy removes the fields of a format_version that the caller cannot parse, because it fails a whole list over
// one such study. The result has another hash, so it cannot be approved: agents use GetStudy, which returns the stored bytes.
func adaptListedStudy(ctx context.Context, study *pomonav1.Study) error {
	maxFormatVersion, isEarlierRelease := maxFormatsByCallerVersion[transport.GetCallerVersion(ctx)]
	if !isEarlierRelease {
		return nil
	}
	spec := &pomonav1.StudySpec{}
	err := proto.Unmarshal(study.Spec, spec)
	if err != nil || spec.FormatVersion <= maxFormatVersion {
		return err
	}
	studyspec.RemoveLaterFormatFields(spec, maxFormatVersion)
	study.Spec, err = proto.Marshal(spec)
	study.StateReason = strings.TrimPrefix(study.StateReason+"; upgrade this program to read this study's settings and its real hash", "; ")
	return err
}

// mergeServerVersions returns each server's latest call to any node, in order of principal.
func mergeServerVersions(responses map[uint64]*peerv1.ListReplicasResponse) (servers []*pomonav1.ServerVersion) {
	for _, response := range responses {
		servers = append(servers, response.Callers...)
	}
	slices.SortFunc(servers, func(a, b *pomonav1.ServerVersion) int {
		return cmp.Or(cmp.Compare(a.Principal, b.Principal), cmp.Compare(a.AgeMs, b.AgeMs))
	})
	return slices.CompactFunc(servers, func(a, b *pomonav1.ServerVersion) bool { return a.Principal == b.Principal })
}
