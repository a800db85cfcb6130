package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxUnresolvedOffers bounds, per sender, what a device must hold behind an unresolved message.
	maxUnresolvedOffers = 256
	// maxDeferredOffers is that bound while the device fetches its backlog.
	maxDeferredOffers = 64
	// catchUpAge is the age beyond which a message counts as catch-up traffic, which yields to live traffic.
	// It exceeds a failover plus the longest hold, or a failover would put live messages behind patches.
	catchUpAge = 5 * time.Second
	// maxStoredClaims bounds the claims of one device that wait for a summary write.
	maxStoredClaims = 1024
	// notQueued is the queuedClass of a cursor that is in no queue.
	notQueued = link.ClassCount
)

// cursor is one device's progress in one sender's stream.
type cursor struct {
	sender message.Sender
	// stream is nil until the relay has seen the sender.
	stream *stream
	// sent is the last message that was offered or covered by a gap.
	sent message.Serial
	// resolved is the last message through which the device has reported an outcome.
	resolved message.Serial
	// latest and latestSafety are the last message, and the last safety message, that target the device.
	latest, latestSafety message.Serial
	// latestUrgent is the last safety message that requires the device.
	latestUrgent message.Serial
	// latestTransfer is the last offered message that is too large for any offer.
	latestTransfer message.Serial
	// latestBulkChunks is the last message with chunks in the bulk class. It is zero once those are promoted.
	latestBulkChunks message.Serial
	// deferred has the unresolved offers that left out a small payload. deferredBacklog is the last old message among them.
	deferred        []deferredOffer
	deferredBacklog message.Serial
	// next is a copy of the first entry after sent that targets the device, if there is one.
	next entry
	// purged is the last purged message that targeted the device.
	purged message.Serial
	// divergence is nil unless the device has a message that the ledger has lost.
	divergence *divergence
	// unresolved has the serials of the offers and gaps after resolved.
	unresolved  queue.Queue[message.Serial]
	queuedClass link.Class
	// claims has the latest claims, and archive the earlier ones.
	claims  []receipt.Claim
	archive claimArchive
	// purgedRanges covers the purgedClaimCount obsolete claims of which the device has not been told.
	purgedRanges     []purgedRange
	purgedClaimCount int
	// hasLostClaims means that the archive was full, because the relay lacked the messages.
	hasLostClaims bool
	// stalledOffer is the oldest unresolved offer at the last replay. stalledCount is the number of replays that have found it expired.
	stalledOffer message.Serial
	stalledCount int
	// followsBatch means that next existed when its predecessor was sent in a batch.
	followsBatch bool
	// isCounted means that the session's senderBudget includes the sender.
	isCounted bool
}

type deferredOffer struct{ serial, previous message.Serial }

func (c *cursor) findDeferredOffer(serial message.Serial) (offer deferredOffer, found bool) {
	index, found := slices.BinarySearchFunc(c.deferred, serial, func(o deferredOffer, target message.Serial) int { return o.serial.Compare(target) })
	if found {
		offer = c.deferred[index]
	}
	return offer, found
}

// isResolvedAndKnown reports whether the device has resolved serial, and the relay has its entry, has purged it,
// or has the feed of a later epoch. A relay that lags may lack a message that is still retained.
func (c *cursor) isResolvedAndKnown(serial message.Serial, member memberset.Index) bool {
	if serial.Sequence == 0 || serial.After(c.resolved) || c.stream.origin == nil {
		return false
	}
	base := &c.stream.origin.feed.Base
	return c.stream.findEntry(serial) != nil || serial.Epoch < base.Epoch || !serial.After(base.FindLastPurged(c.sender, member))
}

// isSendable reports whether there is an offer or gap to send, and room for it on the device.
func (c *cursor) isSendable() bool {
	limit := maxUnresolvedOffers
	if c.isFetchingBacklog() {
		limit = maxDeferredOffers
	}
	return (c.next.exists() || c.purged.After(c.sent) || c.divergence.hasGap(c)) && c.unresolved.Len() < limit
}

// isFetchingBacklog reports whether an old message that was offered without its payload is unresolved.
func (c *cursor) isFetchingBacklog() bool { return c.deferredBacklog.After(c.resolved) }

// isBacklog reports whether the message is catch-up traffic.
func (e entry) isBacklog(now monotonic.Time) bool {
	return e.arrivedAt == 0 || now.Sub(e.arrivedAt) >= catchUpAge
}

// restartAfter restarts delivery after from.
func (c *cursor) restartAfter(from message.Serial, member memberset.Index) {
	c.sent, c.unresolved, c.followsBatch = from, queue.Queue[message.Serial]{}, false
	c.divergence = c.findDivergence(from, member)
	c.latest, c.latestSafety, c.latestUrgent = message.Serial{}, message.Serial{}, message.Serial{}
	c.deferred, c.deferredBacklog = nil, message.Serial{}
	if c.stream != nil && c.stream.targeted.Contains(member) {
		c.findLatestEntries(from, member)
	}
	c.seekNextEntry(member)
}

// findLatestEntries sets latest, latestSafety and latestUrgent, which are zero. It skips each page that can change none of them.
func (c *cursor) findLatestEntries(after message.Serial, member memberset.Index) {
	isNeeded := func(targets *pageTargets) bool {
		return c.latest.Sequence == 0 && targets.all.Contains(member) || c.latestSafety.Sequence == 0 && targets.safety.Contains(member) ||
			targets.urgent.Contains(member)
	}
	for earlier := range c.stream.allBackward(after, lastSerial, isNeeded) {
		if !c.stream.isTarget(earlier, member) {
			continue
		}
		c.latest = cmp.Or(c.latest, earlier.serial)
		if earlier.priority != message.Safety {
			continue
		}
		c.latestSafety = cmp.Or(c.latestSafety, earlier.serial)
		if earlier.Required.Contains(member) {
			c.latestUrgent = earlier.serial
			return
		}
	}
}

func (c *cursor) noteTargeted(targeted entry, member memberset.Index) {
	c.latest = targeted.serial
	if targeted.priority == message.Safety {
		c.latestSafety = targeted.serial
		if targeted.Required.Contains(member) {
			c.latestUrgent = targeted.serial
		}
	}
}

// isUrgent reports whether an unsent safety message requires the device.
func (c *cursor) isUrgent() bool { return c.latestUrgent.After(c.sent) }

// seekNextEntry sets next and purged.
func (c *cursor) seekNextEntry(member memberset.Index) {
	c.next, c.purged = entry{}, message.Serial{}
	if c.stream == nil || c.stream.origin == nil {
		return
	}
	c.purged = c.stream.origin.feed.Base.FindLastPurged(c.sender, member)
	if c.stream.isForFormerMember(c.purged, member) {
		c.purged = message.Serial{}
	}
	if c.latest.After(c.sent) {
		c.next = c.findTargeted(c.sent, member)
	}
}

func (c *cursor) findTargeted(after message.Serial, member memberset.Index) entry {
	for later := range c.stream.allAfter(after, func(targets *pageTargets) bool { return targets.all.Contains(member) }) {
		if c.stream.isTarget(later, member) {
			return later
		}
	}
	return entry{}
}

// markSent records an offer or a gap that ends with serial.
func (c *cursor) markSent(serial message.Serial, member memberset.Index) {
	c.sent, c.followsBatch = serial, false
	if serial.After(c.resolved) {
		c.unresolved.Push(serial)
	}
	if c.latest.After(serial) {
		c.seekNextEntry(member)
	} else {
		c.next = entry{}
	}
}

func (c *cursor) markResolved(serial message.Serial) {
	if serial.After(c.resolved) {
		c.resolved = serial
	}
	for c.unresolved.Len() > 0 && !c.unresolved.Items()[0].After(c.resolved) {
		c.unresolved.Pop()
	}
	c.deferred = slices.DeleteFunc(c.deferred, func(o deferredOffer) bool { return !o.serial.After(c.resolved) })
	if len(c.deferred) == 0 {
		c.deferred = nil
	}
}

// getClass returns the link class for the next offer or gap. Whatever precedes
// a safety message of the same sender is promoted, because that message waits for it.
func (c *cursor) getClass(now monotonic.Time) link.Class {
	priority := message.Bulk
	if c.next.exists() && !c.isCatchingUp(now) {
		priority = c.next.priority
	}
	switch {
	case priority == message.Safety:
		return link.Safety
	case c.latestSafety.After(c.sent):
		return link.Promoted
	case priority == message.Normal:
		return link.Normal
	}
	return link.Bulk
}

// getChunkClass returns the link class for the payload of requested. A deferred payload is catch-up traffic.
// Nothing waits for the payload of a resolved message.
func (c *cursor) getChunkClass(requested entry) link.Class {
	if !requested.serial.After(c.resolved) {
		return link.Bulk
	}
	header := requested.header
	class := transfer.GetClass(header.Priority, header.Size)
	if _, isDeferred := c.findDeferredOffer(requested.serial); isDeferred {
		class = link.Bulk
	}
	// The next safety message of the sender would soon wait for a large payload too.
	if !requested.serial.After(c.latestSafety) || header.Size > maxInlineBytes && c.latestSafety != (message.Serial{}) {
		class = min(class, link.Promoted)
	}
	return class
}

// noteChunks records that the payloads through serial are sent as chunks of class.
func (c *cursor) noteChunks(serial message.Serial, class link.Class) {
	if class == link.Bulk && serial.After(c.latestBulkChunks) {
		c.latestBulkChunks = serial
	}
}

// getCurrentAt returns the last time at which the device lacked no safety message of the sender.
func (c *cursor) getCurrentAt(member memberset.Index) monotonic.Time {
	if c.latestSafety.After(c.resolved) {
		for later := range c.stream.allAfter(c.resolved, func(targets *pageTargets) bool { return targets.safety.Contains(member) }) {
			if later.priority == message.Safety && c.stream.isTarget(later, member) {
				return later.currentAt
			}
		}
	}
	return monotonic.Never
}
