package ledgerclient

import (
	"cmp"
	"context"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// ListStudies calls LedgerService.ListStudies. Unless request asks for one page, it joins all pages.
func (client *Client) ListStudies(ctx context.Context, request *pomonav1.ListStudiesRequest) (*pomonav1.ListStudiesResponse, error) {
	if request.GetPaged() || len(request.GetCursors()) > 0 {
		return callLedger(ctx, client, stub.ListStudies, request, largeCall)
	}
	joined := &pomonav1.ListStudiesResponse{}
	for request = (&pomonav1.ListStudiesRequest{Paged: true}); ; {
		page, err := client.ListStudies(ctx, request)
		if err != nil {
			return nil, err
		}
		joined.Studies = append(joined.Studies, page.Studies...)
		joined.UnavailableDecisionGroups = append(joined.UnavailableDecisionGroups, page.UnavailableDecisionGroups...)
		if len(page.NextCursors) == 0 {
			break
		}
		request = &pomonav1.ListStudiesRequest{Paged: true, Cursors: page.NextCursors}
	}
	slices.SortFunc(joined.Studies, func(a, b *pomonav1.Study) int { return cmp.Compare(a.Name, b.Name) })
	slices.Sort(joined.UnavailableDecisionGroups)
	return joined, nil
}
