package replication

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// needsRetention reports whether record publishes a safety message to another site.
func needsRetention(key wire.FeedKey, record *feed.Record) bool {
	return key.Origin != key.Site && record.Kind == feed.Publish && record.Header.Priority == message.Safety
}

// findRetention asks the owner of the feed that findSource returns.
func (r *Replicator) findRetention(key wire.FeedKey, id message.ID) (remaining time.Duration, isKnown bool) {
	if replica := r.findReplica(key); replica != nil {
		return replica.view.server.GetRemainingRetention(id.Sender)
	}
	return r.config.Ledgers.FindHosted(key.Origin).GetRemainingRetention(id)
}

func (r *Replicator) listRetentions(key wire.FeedKey, records []wire.PushedRecord) (retentions wire.Retentions) {
	var unknownSenders []message.Sender
	for _, pushed := range records {
		if !needsRetention(key, pushed.Record) {
			continue
		}
		id := pushed.Record.Header.GetID()
		remaining, isKnown := r.findRetention(key, id)
		if !isKnown {
			unknownSenders = append(unknownSenders, id.Sender)
		}
		if retentions == nil {
			retentions = wire.Retentions{}
		}
		retentions[id.Sender] = max(retentions[id.Sender], remaining)
	}
	for _, sender := range unknownSenders {
		delete(retentions, sender)
	}
	return retentions
}

// noteLocalRetention precedes the copy of a record from a ledger on this node.
func (r *Replicator) noteLocalRetention(now monotonic.Time, replica *feedReplica, record *feed.Record) {
	if !needsRetention(replica.key, record) {
		return
	}
	id, retentions := record.Header.GetID(), wire.Retentions{}
	if remaining, isKnown := r.config.Ledgers.FindHosted(replica.key.Origin).GetRemainingRetention(id); isKnown {
		retentions[id.Sender] = remaining
	}
	replica.view.server.NoteRetention(now, id.Sender, retentions)
}
