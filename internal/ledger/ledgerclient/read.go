package ledgerclient

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

type batchedRead = queuedCall[*pomonav1.ReadCall, *pomonav1.ReadResult]

// tryReadInBatch is like [Client.tryInBatch], for a read with a small response.
func (client *Client) tryReadInBatch(ctx context.Context, request any, call *pomonav1.ReadCall) (*pomonav1.ReadResult, error) {
	queues, found := client.findQueues(request)
	if !found {
		return nil, nil
	}
	return callThroughQueue(ctx, queues.reads.AddCall, call)
}

func (client *Client) sendReads(batch []batchedRead) {
	results := make([]*pomonav1.ReadResult, len(batch))
	if len(batch) > 1 {
		ctx, cancel := context.WithTimeout(context.Background(), batchTimeout)
		defer cancel()
		if response, _ := client.BatchReads(ctx, &pomonav1.BatchReadsRequest{Calls: listCalls(batch)}); len(response.GetResults()) == len(batch) {
			results = response.Results
		}
	}
	for index, result := range results {
		batch[index].results <- result
	}
}
