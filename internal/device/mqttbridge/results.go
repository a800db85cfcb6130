package mqttbridge

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
)

// consumerResult is a publication on the ack topic that reports a failure.
type consumerResult struct {
	ID kernwick.ID `json:"id"`
	local.Result
}

func isResult(payload []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(payload), []byte("{")) }

func (s *session) queueResult(payload []byte) {
	var result consumerResult
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&result); err != nil {
		s.config.Logger.Warn("a result must be a JSON object with id, status, code and detail", "topic", s.topics.ack, "error", err)
		return
	}
	select {
	case s.results <- result:
	default:
		s.config.Logger.Warn("a result is dropped, because too many wait for the node", "id", result.ID, "code", result.Code)
	}
}

// forwardResults acknowledges an entry as skipped only once the node has stored its result. The entry is otherwise repeated.
func (s *session) forwardResults(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case result := <-s.results:
			if result.ID.GapStart > 0 {
				s.config.Logger.Warn("a gap notice takes no result, and is only skipped", "id", result.ID, "code", result.Code)
			} else if err := s.node.ReportResult(ctx, result.ID, result.Result); err != nil {
				s.config.Logger.Warn("the node has not stored a result", "id", result.ID, "error", err)
				continue
			}
			var skipped kernwick.Cursor
			skipped.Skip(result.ID)
			s.dispatchAck(result.ID.Sender, acknowledgement{cursor: skipped})
		}
	}
}
