package client

import (
	"context"
	"iter"
	"net/http"
	"strconv"
)

// ResumeTokenHeader carries StatusBatch.ResumeToken to a sender stream that is resumed.
const ResumeTokenHeader = "Kernwick-Resume-Token"

// StatusBatch is one event of a sender's stream. Its statuses have no Sites and no BlockedBy.
type StatusBatch struct {
	Messages []Status `json:"messages"`
	// Purged has inclusive ranges of sequences that the stream skips, because their statuses are purged.
	Purged [][2]uint64 `json:"purged,omitempty"`
	// Rewound means that the stream starts over, because no ResumeToken proves that the skipped sequences still name the same messages.
	Rewound bool `json:"rewound,omitempty"`
	// ResumeToken is the ticket of the state to which ResumeSequence belongs.
	ResumeToken string `json:"resume_token,omitempty"`
	// ResumeSequence is the first sequence whose outcome the stream has not reported. ResumeSender continues there.
	ResumeSequence uint64 `json:"resume_sequence"`
}

// WatchSender yields the status of each message of sender, future ones included, and again when its outcome at level
// leaves pending. It may repeat statuses after a failover. Only an error, such as that of ctx, ends the sequence.
// A sequence alone does not say which history it belongs to, so a firstSequence above 1 only makes the first batch
// Rewound. ResumeSender skips messages.
func (c *Client) WatchSender(ctx context.Context, sender string, firstSequence uint64, level Level) iter.Seq2[*StatusBatch, error] {
	return c.ResumeSender(ctx, sender, firstSequence, "", level)
}

// ResumeSender is WatchSender from the ResumeSequence and ResumeToken of a batch. It reports each later message, or lists it as purged.
func (c *Client) ResumeSender(ctx context.Context, sender string, firstSequence uint64, resumeToken string, level Level) iter.Seq2[*StatusBatch, error] {
	buildRequest := func(sequence uint64) *request {
		parameters := query{}.setText("sender", sender).setText("first_sequence", strconv.FormatUint(max(sequence, 1), 10)).setText("level", string(level))
		return newRequest(http.MethodGet, parameters.setSlowHeartbeat(), "events")
	}
	return func(yield func(*StatusBatch, error) bool) {
		resumed := buildRequest(firstSequence)
		resumed.resumeToken = resumeToken
		for batch, err := range watchStream(ctx, c, resumed, decodeEvents[StatusBatch](EventMessages)) {
			if err == nil {
				resumed.target, resumed.resumeToken = buildRequest(batch.ResumeSequence).target, batch.ResumeToken
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}
