package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// countChanges returns a number that each message, each first closure of a zone and each change of the roster increase.
func (s *zoneRegistry) countChanges() uint64 {
	return s.LastNumber + s.zones.LastPeriod + s.own.getRoster().Version
}

// GetMark describes how far the history has come. Saved apart from the replica's files, it reveals that those were emptied or restored.
func (r *Replica) GetMark(now monotonic.Time) (mark FeedWitness, isCurrent bool) {
	if r.hasFailed() || !r.state.hasEpoch() || !r.group.GetProgress(now).IsCurrent {
		return mark, false
	}
	return FeedWitness{Site: r.config.Site, Epoch: r.state.Epoch, Head: r.state.own.feed.Head(), ChangeCount: r.state.countChanges()}, true
}

// EncodeMarks encodes the marks of several ledgers, by site.
func EncodeMarks(marks map[string]FeedWitness) []byte { return encodeCBOR(&marks) }

// DecodeMarks is the inverse of EncodeMarks.
func DecodeMarks(data []byte) (map[string]FeedWitness, error) {
	marks, err := decodeCBOR[map[string]FeedWitness](data)
	if err != nil {
		return nil, err
	}
	return *marks, nil
}
