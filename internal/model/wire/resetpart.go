package wire

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
)

// ResetPart has the tombstones of some senders for the next Reset, which would be too large with them.
type ResetPart struct {
	Key        FeedKey
	Tombstones feed.LastSerials
}

// Append appends the message.
func (p *ResetPart) Append(buffer []byte) []byte {
	return p.Tombstones.Append(p.Key.AppendAs(buffer, TypeResetPart))
}

// ReadResetPart parses a ResetPart.
func ReadResetPart(reader *codec.Reader) ResetPart {
	part := ResetPart{Key: ReadFeedKey(reader), Tombstones: feed.ReadLastSerials(reader)}
	checkOrigins(reader, part.Key, part.Tombstones)
	return part
}

// EncodeMessages returns the Reset alone if it has at most maxBytes. Otherwise one ResetPart for each sender precedes it.
func (r *Reset) EncodeMessages(maxBytes int) (messages [][]byte) {
	if whole := r.Append(nil); len(whole) <= maxBytes {
		return [][]byte{whole}
	}
	for _, sender := range slices.Sorted(maps.Keys(r.Base.Tombstones)) {
		part := ResetPart{Key: r.Key, Tombstones: feed.LastSerials{sender: r.Base.ListTombstones(sender)}}
		messages = append(messages, part.Append(nil))
	}
	last := *r
	last.Base = feed.Base{Epoch: r.Base.Epoch, PurgedThrough: r.Base.PurgedThrough, Leases: r.Base.Leases}
	return append(messages, last.Append(nil))
}
