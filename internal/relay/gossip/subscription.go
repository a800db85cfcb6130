package gossip

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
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
	// snapshot has the unsent records of the feed as it was at a reset, with
	// holes through snapshotPurged. Later purges cannot invalidate it.
	snapshot       []*feed.Record
	snapshotPurged feed.Position
}

func (g *Gossip) addSubscription(now monotonic.Time, subscriber *peer, request wire.Subscribe) error {
	if !subscriber.mayReplicate(request.Key.Site) {
		return fmt.Errorf("relay %s may not subscribe to a feed for site %s", subscriber.link.Peer().Name, request.Key.Site)
	}
	if request.Key.Origin == "" {
		g.sendSummaries(subscriber, request.Key.Site)
		return nil
	}
	if len(subscriber.subscriptions) >= maxSubscriptions {
		return fmt.Errorf("more than %d subscriptions", maxSubscriptions)
	}
	if hosted := g.config.Router.FindReplica(request.Key.Origin); hosted != nil && request.From.Epoch != hosted.Feed(request.Key.Site).Base.Epoch {
		g.reportWatermark(now, request.Key, request.From)
	}
	g.removeSubscription(subscriber, request.Key)
	added := &subscription{peer: subscriber, key: request.Key, sent: request.From, isOnce: request.Once}
	subscriber.subscriptions[request.Key] = added
	g.subscribers[request.Key] = append(g.subscribers[request.Key], added)
	g.updateGuestView(now, subscriber)
	added.markSendable()
	return nil
}

func (g *Gossip) removeSubscription(subscriber *peer, key wire.FeedKey) {
	if removed := subscriber.subscriptions[key]; removed != nil {
		delete(subscriber.subscriptions, key)
		g.subscribers[key] = slices.DeleteFunc(g.subscribers[key], func(other *subscription) bool { return other == removed })
		if len(g.subscribers[key]) == 0 {
			delete(g.subscribers, key)
		}
	}
}

func (g *Gossip) wakeSubscribers(key wire.FeedKey) {
	for _, subscriber := range g.subscribers[key] {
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
func (g *Gossip) findSource(key wire.FeedKey) *feed.Feed {
	var source *feed.Feed
	if copied := g.findReplica(key); copied != nil {
		source = copied.feed
	} else if hosted := g.config.Router.FindReplica(key.Origin); hosted != nil && g.config.Directory.Get(key.Site) != nil {
		source = hosted.Feed(key.Site)
	}
	if source == nil || source.Head() < source.Base.PurgedThrough {
		return nil
	}
	return source
}

// produceRecords sends one message for the next subscription that has something to send.
func (g *Gossip) produceRecords(receiver *peer) bool {
	for receiver.sendable.Len() > 0 {
		next := receiver.sendable.Pop()
		next.isQueued = false
		if receiver.subscriptions[next.key] != next {
			continue
		}
		source := g.findSource(next.key)
		if source == nil || !wire.GetWatermark(source).After(next.sent) {
			if next.isOnce {
				g.removeSubscription(receiver, next.key)
			}
			continue
		}
		if source.Base.Epoch > next.sent.Epoch || len(next.snapshot) == 0 && next.sent.Head < source.Base.PurgedThrough {
			g.sendReset(next, source)
		} else {
			g.sendRecords(next, source)
		}
		next.markSendable()
		return true
	}
	return false
}

func (g *Gossip) sendReset(restarted *subscription, source *feed.Feed) {
	reset := wire.Reset{Key: restarted.key, Head: source.Head(), Base: source.Base}
	if copied := g.findReplica(restarted.key); copied != nil {
		reset.Head = max(reset.Head, copied.loadAt)
	}
	restarted.peer.link.Send(feedClass, reset.Append(nil))
	restarted.sent, restarted.loadAt = wire.Watermark{Epoch: source.Base.Epoch}, reset.Head
	restarted.snapshot, restarted.snapshotPurged = slices.Clone(source.GetRecordsAfter(0)), source.Base.PurgedThrough
}

func (g *Gossip) sendRecords(next *subscription, source *feed.Feed) {
	records := wire.Records{Key: next.key, From: next.sent, Head: source.Head()}
	unsent, isSnapshot := next.snapshot, len(next.snapshot) > 0
	if isSnapshot {
		records.PurgedThrough = next.snapshotPurged
	} else {
		unsent = source.GetRecordsAfter(next.sent.Head)
	}
	const typicalRecordBytes = 128
	for size := 0; size < recordsBytes && len(unsent) > 0; unsent = unsent[1:] {
		pushed := wire.PushedRecord{Record: unsent[0]}
		if pushed.Record.Position > next.loadAt && source.Head() <= pushed.Record.Position+maxLiveBacklog {
			pushed.Payload = g.findPushedPayload(pushed.Record.Header)
		}
		records.Records = append(records.Records, pushed)
		size += typicalRecordBytes + len(pushed.Payload)
		next.sent.Head = pushed.Record.Position
	}
	if next.snapshot = nil; isSnapshot && len(unsent) > 0 {
		next.snapshot = unsent
	}
	g.scratch = records.Append(g.scratch[:0])
	next.peer.link.Send(feedClass, g.scratch)
}

func (g *Gossip) findPushedPayload(header *feed.Header) []byte {
	if header == nil || header.Priority == message.Bulk || header.Size > ledger.MaxInlinePayload {
		return nil
	}
	if blob := g.config.Payloads.Store().Find(header.Digest); blob != nil {
		return blob.ReadAll()
	}
	return nil
}

// isLoading reports whether the next records for the relay belong to its first copy of a feed.
func (p *peer) isLoading() bool {
	return p.sendable.Len() > 0 && p.sendable.Items()[0].sent.Head < p.sendable.Items()[0].loadAt
}
