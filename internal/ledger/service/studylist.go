package service

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// studyPageBytes is divided equally among the groups that one page reads.
	studyPageBytes = 16 << 20
	// The first page reads all groups. A later one reads at most maxContinuedGroupCount, so that any study fits its group's part.
	maxContinuedGroupCount = 16
	// optionalReadTimeout bounds the queries to a decision group whose failure leaves an answer incomplete. It covers a page on
	// a slow link or a busy node. The router fails a query to a group without a leader much earlier.
	optionalReadTimeout = 15 * time.Second
)

// ListStudies implements LedgerService.
func (service *Service) ListStudies(
	ctx context.Context, request *pomonav1.ListStudiesRequest,
) (response *pomonav1.ListStudiesResponse, err error) {
	if request.Paged || len(request.Cursors) > 0 {
		if response, err = service.readStudyPage(ctx, request.Cursors); err == nil {
			err = acquireResponseBytes(ctx, proto.Size(response))
		}
	} else {
		response, err = service.readAllStudies(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, study := range response.Studies {
		if err := adaptListedStudy(ctx, redactStudy(ctx, study)); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(response.Studies, func(a, b *pomonav1.Study) int { return cmp.Compare(a.Name, b.Name) })
	return response, nil
}

func (service *Service) readAllStudies(ctx context.Context) (response *pomonav1.ListStudiesResponse, err error) {
	response = &pomonav1.ListStudiesResponse{}
	var totalBytes int
	response.UnavailableDecisionGroups, err = service.visitStudies(ctx, func(study *pomonav1.Study) error {
		sizeBytes := proto.Size(study)
		if totalBytes += sizeBytes; totalBytes > transport.MaxMessageBytes {
			return apierror.New(apierror.InvalidArgument,
				"paged is false, and the studies exceed a message of %d bytes: set paged, or upgrade pomona", transport.MaxMessageBytes)
		}
		response.Studies = append(response.Studies, study)
		return acquireResponseBytes(ctx, sizeBytes)
	})
	return response, err
}

// visitStudies calls visit for each study, in no order, until it fails. It holds one page at a time.
func (service *Service) visitStudies(ctx context.Context, visit func(*pomonav1.Study) error) (unavailableGroups []uint32, err error) {
	for page := (*pomonav1.ListStudiesResponse)(nil); page == nil || len(page.NextCursors) > 0; {
		if page, err = service.readStudyPage(ctx, page.GetNextCursors()); err != nil {
			return nil, err
		}
		for _, study := range page.Studies {
			if err := visit(study); err != nil {
				return nil, err
			}
		}
		unavailableGroups = append(unavailableGroups, page.UnavailableDecisionGroups...)
	}
	slices.Sort(unavailableGroups)
	return unavailableGroups, nil
}

// readStudyPage returns the first page if cursors is empty.
func (service *Service) readStudyPage(ctx context.Context, cursors []*pomonav1.StudyCursor) (*pomonav1.ListStudiesResponse, error) {
	for _, cursor := range cursors {
		if err := service.checkGroupIndex(ctx, "cursors.decision_group", cursor.DecisionGroup); err != nil {
			return nil, err
		}
	}
	isFirstPage, readCount := len(cursors) == 0, min(len(cursors), maxContinuedGroupCount)
	page := &pomonav1.ListStudiesResponse{NextCursors: slices.Clone(cursors[readCount:])}
	if cursors = cursors[:readCount:readCount]; isFirstPage {
		for index := range uint32(service.getLayout().DecisionGroupCount) {
			cursors = append(cursors, &pomonav1.StudyCursor{DecisionGroup: index})
		}
	}
	results, errs := queryStudyPages(ctx, service.router.QueryDecisions, cursors)
	// With no answer at all, this node may be the one that is cut off.
	if isFirstPage && !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	for index, result := range results {
		next := proto.CloneOf(cursors[index])
		if errs[index] != nil {
			page.UnavailableDecisionGroups = append(page.UnavailableDecisionGroups, next.DecisionGroup)
		}
		for _, study := range result.Studies {
			page.Studies, next.AfterName = append(page.Studies, study), study.Name
		}
		if result.HasMoreStudies {
			page.NextCursors = append(page.NextCursors, next)
		}
	}
	// The node's placement may lack the latest added groups.
	for index := len(cursors); isFirstPage && index < raiseGroupCount(0, results); index++ {
		page.NextCursors = append(page.NextCursors, &pomonav1.StudyCursor{DecisionGroup: uint32(index)})
	}
	return page, nil
}

func queryStudyPages(
	ctx context.Context, queryGroup func(context.Context, sharding.GroupID, *statev1.DecisionQuery) (*statev1.DecisionResult, error),
	cursors []*pomonav1.StudyCursor,
) ([]*statev1.DecisionResult, []error) {
	ctx, cancel := context.WithTimeout(router.WithLargeResult(ctx), optionalReadTimeout)
	defer cancel()
	results, errs := make([]*statev1.DecisionResult, len(cursors)), make([]error, len(cursors))
	var running sync.WaitGroup
	for index, cursor := range cursors {
		running.Go(func() {
			results[index], errs[index] = queryGroup(ctx, sharding.MakeDecisionGroupID(cursor.DecisionGroup),
				&statev1.DecisionQuery{
					Operation: &statev1.DecisionQuery_ListStudies{ListStudies: &pomonav1.ListStudiesRequest{}},
					StudyPage: &statev1.StudyPage{AfterName: cursor.AfterName, MaxBytes: uint64(studyPageBytes / len(cursors))},
				})
		})
	}
	running.Wait()
	return results, errs
}
