package client

import (
	"context"
	"iter"
	"net/http"
	"strconv"
)

// StatusBatch is one event of a sender's stream. Its statuses have no Sites and no BlockedBy.
type StatusBatch struct {
	Messages []Status `json:"messages"`
	// ResumeSequence is the first sequence whose outcome the stream has not reported. A new stream that starts there misses nothing.
	ResumeSequence uint64 `json:"resume_sequence"`
}

// WatchSender yields the status of each message of sender from firstSequence on, future ones included, and again when its
// outcome at level leaves pending. It may repeat statuses after a failover. Only an error, such as that of ctx, ends the sequence.
func (c *Client) WatchSender(ctx context.Context, sender string, firstSequence uint64, level Level) iter.Seq2[*StatusBatch, error] {
	buildRequest := func(sequence uint64) *request {
		parameters := query{}.setText("sender", sender).setText("first_sequence", strconv.FormatUint(max(sequence, 1), 10)).setText("level", string(level))
		return newRequest(http.MethodGet, parameters.setSlowHeartbeat(), "events")
	}
	return func(yield func(*StatusBatch, error) bool) {
		resumed := buildRequest(firstSequence)
		for batch, err := range watchStream(ctx, c, resumed, decodeEvents[StatusBatch](EventMessages)) {
			if err == nil {
				resumed.target = buildRequest(batch.ResumeSequence).target
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}
