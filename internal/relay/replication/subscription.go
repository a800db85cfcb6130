package replication

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// feedClass carries all records, because a feed is ordered. Bulk payloads
	// and long backlogs are pulled separately, so they cannot delay a closure.
	feedClass = link.Safety
	// maxLiveBacklog is the distance from the head within which records count as live and carry their payload.
	maxLiveBacklog = 1024
	// recordsBytes is the approximate size of one Records message.
	recordsBytes = 16 << 10
	// maxSubscriptions bounds the feeds, and the sites polled, per neighbor.
	maxSubscriptions = 1 << 14
)

// subscription is a neighbor's cursor in one feed.
type subscription struct {
	peer *peer
	key  wire.FeedKey
	// sent is the last record that the neighbor has or was sent.
	sent wire.Watermark
	// loadAt is the head at the last reset. The neighbor may have the payloads through it on its disk, and pulls the others.
	loadAt feed.Position
	// isOnce ends the subscription at the head.
	isOnce   bool
	isQueued bool
	// snapshot reads the feed as it was at a reset, or is nil. Later purges cannot invalidate it.
	snapshot *feed.Cursor
	// sentRoster is nil, or equivalent to the last one that the neighbor was sent.
	sentRoster *wire.FeedRoster
}

func (r *Replicator) addSubscription(now monotonic.Time, subscriber *peer, request wire.Subscribe) error {
	if !subscriber.mayReplicate(request.Key.Site) {
		return fmt.Errorf("relay %s may not subscribe to a feed for site %s", subscriber.link.Peer().Name, request.Key.Site)
	}
	if len(subscriber.subscriptions) >= maxSubscriptions {
		return fmt.Errorf("more than %d subscriptions", maxSubscriptions)
	}
	if ledger := r.config.Ledgers.FindHosted(request.Key.Origin); ledger != nil && request.From.Epoch != ledger.Feed(request.Key.Site).Base.Epoch {
		r.reportWatermark(now, request.Key, request.From)
	}
	r.removeSubscription(subscriber, request.Key)
	cursor := &subscription{peer: subscriber, key: request.Key, sent: request.From, isOnce: request.Once}
	subscriber.subscriptions[request.Key] = cursor
	r.subscribers[request.Key] = append(r.subscribers[request.Key], cursor)
	r.updateRemoteView(now, subscriber)
	cursor.markSendable()
	return nil
}

func (r *Replicator) removeSubscription(subscriber *peer, key wire.FeedKey) {
	if cursor := subscriber.subscriptions[key]; cursor != nil {
		delete(subscriber.subscriptions, key)
		r.subscribers[key] = slices.DeleteFunc(r.subscribers[key], func(other *subscription) bool { return other == cursor })
		if len(r.subscribers[key]) == 0 {
			delete(r.subscribers, key)
		}
	}
}

func (r *Replicator) wakeSubscribers(key wire.FeedKey) {
	for _, subscriber := range r.subscribers[key] {
		subscriber.markSendable()
	}
}

func (s *subscription) markSendable() {
	if !s.isQueued {
		s.isQueued = true
		s.peer.sendable.Push(s)
		s.peer.link.Wake(feedClass)
	}
}

// findSource returns the feed from which this node serves key, or nil.
func (r *Replicator) findSource(key wire.FeedKey) *feed.Feed {
	var source *feed.Feed
	if replica := r.findReplica(key); replica != nil {
		source = replica.feed
	} else if ledger := r.config.Ledgers.FindHosted(key.Origin); ledger != nil && r.config.Directory.Get(key.Site) != nil {
		source = ledger.Feed(key.Site)
	}
	if source == nil || source.Err() != nil || source.Head() < source.Base.PurgedThrough {
		return nil
	}
	return source
}

// produceRecords sends one message for the next subscription that has something to send.
func (r *Replicator) produceRecords(receiver *peer) bool {
	if receiver.produceReset() {
		return true
	}
	for receiver.sendable.Len() > 0 {
		next := receiver.sendable.Pop()
		next.isQueued = false
		if receiver.subscriptions[next.key] != next {
			continue
		}
		if r.produceFeedRoster(next) {
			next.markSendable()
			return true
		}
		source := r.findSource(next.key)
		if source == nil || !wire.GetWatermark(source).After(next.sent) {
			if next.isOnce {
				r.removeSubscription(receiver, next.key)
			}
			continue
		}
		if source.Base.Epoch > next.sent.Epoch || !next.snapshot.HasRecordsAfter(source, next.sent.Head) && next.sent.Head < source.Base.PurgedThrough {
			r.sendReset(next, source)
		} else {
			r.sendRecords(next, source)
		}
		next.markSendable()
		return true
	}
	return false
}

// produceReset sends the next message of unsentReset, and reports whether there was one.
func (p *peer) produceReset() bool {
	if p.unsentReset.Len() == 0 {
		return false
	}
	p.link.Send(feedClass, p.unsentReset.Pop())
	return true
}

func (r *Replicator) sendReset(cursor *subscription, source *feed.Feed) {
	reset := wire.Reset{Key: cursor.key, Head: source.Head(), Base: source.Base, PrefixHash: source.FindHash(cursor.sent.Epoch, cursor.sent.Head)}
	if replica := r.findReplica(cursor.key); replica != nil {
		reset.Head = max(reset.Head, replica.loadAt)
	}
	cursor.peer.unsentReset.Push(reset.EncodeMessages(link.MaxRelayMessageBytes)...)
	cursor.peer.produceReset()
	cursor.sent, cursor.loadAt = wire.Watermark{Epoch: source.Base.Epoch}, reset.Head
	cursor.snapshot = source.NewCursor()
}

func (r *Replicator) sendRecords(next *subscription, source *feed.Feed) {
	records := wire.Records{Key: next.key, From: next.sent, Head: source.Head()}
	var unsent []*feed.Record
	if next.snapshot.HasRecordsAfter(source, next.sent.Head) {
		unsent, records.PurgedThrough = next.snapshot.GetRecordsAfter(next.sent.Head), next.snapshot.GetPurgedThrough()
	} else {
		unsent, next.snapshot = source.GetRecordsAfter(next.sent.Head), nil
	}
	const typicalRecordBytes = 128
	for size := 0; size < recordsBytes && len(unsent) > 0; unsent = unsent[1:] {
		entry := wire.PushedRecord{Record: unsent[0]}
		if entry.Record.Position > next.loadAt && source.Head() <= entry.Record.Position+maxLiveBacklog {
			entry.Payload = r.findPushedPayload(entry.Record.Header)
		}
		records.Records = append(records.Records, entry)
		size += typicalRecordBytes + len(entry.Payload)
		next.sent.Head = entry.Record.Position
	}
	records.Retentions = r.listRetentions(next.key, records.Records)
	r.scratch = records.Append(r.scratch[:0])
	hasSafetyRecord := slices.ContainsFunc(records.Records, func(entry wire.PushedRecord) bool {
		return entry.Record.Kind == feed.Publish && entry.Record.Header.Priority == message.Safety
	})
	sendMessage(next.peer.link, feedClass, r.scratch, hasSafetyRecord)
}

// sendMessage wakes a busy relay only if isUrgent.
func sendMessage(to *link.Link, class link.Class, data []byte, isUrgent bool) {
	if isUrgent {
		to.Send(class, data)
	} else {
		to.SendQuietly(class, data)
	}
}

func (r *Replicator) findPushedPayload(header *feed.Header) []byte {
	if header == nil || header.Priority == message.Bulk {
		return nil
	}
	// A relay can offer a zone state as a delta only if it has the payload when the record arrives.
	if header.Size > r.config.MaxPushedPayloadBytes && (header.Size > zonestate.MaxDeltaStateBytes || !zonestate.IsReserved(header.Sender)) {
		return nil
	}
	if blob := r.config.Payloads.Store().Find(header.Digest); blob != nil {
		return blob.ReadAll()
	}
	return nil
}

// isLoading reports whether the next records for the relay belong to its first copy of a feed.
func (p *peer) isLoading() bool {
	return p.sendable.Len() > 0 && p.sendable.Items()[0].sent.Head < p.sendable.Items()[0].loadAt
}
