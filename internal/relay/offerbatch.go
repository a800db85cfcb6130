package relay

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A device with identity.Capabilities.HasOfferBatches gets a backlog of small messages in unordered batches. They fill each datagram,
// need no Want, and continue while the device syncs. journal/decisions/offer-batches.md has the measurements.

// maxBatchTransmission bounds a batch on a slow link, where other data of its class waits for it.
const maxBatchTransmission = 20 * time.Millisecond

// chunkSink is the part of a link that batches and promotions use. The relay's own inbox has none.
type chunkSink interface {
	SendUnordered(class link.Class, message []byte)
	PromoteChunks()
}

var _ chunkSink = (*link.Link)(nil)

// sendBatch sends next and the following messages of progress in one batch, and reports whether they qualify for that.
func (s *Session) sendBatch(now monotonic.Time, progress *cursor, next entry, class link.Class) bool {
	if !progress.isCatchingUp(now) || !s.connection.Capabilities().HasOfferBatches || s.maySkipBacklog(progress, next) {
		return false
	}
	sink, isLink := s.connection.(chunkSink)
	if !isLink {
		return false
	}
	batch, wasUrgent, offerCount := &s.server.offerBatch, progress.isUrgent(), 0
	batch.Start(progress.sent)
	for byteCount := 0; s.addToBatch(progress, next); {
		offerCount, byteCount = offerCount+1, byteCount+int(next.header.Size)
		progress.markSent(next.serial, s.member)
		if !progress.next.exists() || !s.canSend(progress) || s.getTransmissionTime(byteCount) >= maxBatchTransmission {
			break
		}
		var isReadable bool
		if next, isReadable = s.server.loadEntry(progress.stream, progress.stream.refreshEntry(progress.next)); !isReadable {
			break
		}
	}
	if offerCount == 0 {
		return false
	}
	progress.followsBatch = progress.next.exists()
	progress.noteChunks(progress.sent, class)
	s.scheduleCursor(now, progress)
	sink.SendUnordered(class, batch.Finish(s.queues[class].Len() > 0 && !wasUrgent))
	s.finishBurst()
	return true
}

// maySkipBacklog reports whether next belongs to the backlog with which the device started. It may skip what its application has
// committed of that, which needs offers without payloads. A later backlog on the same link has no such messages.
func (s *Session) maySkipBacklog(progress *cursor, next entry) bool {
	return s.incarnation == 0 || s.hasAskedToRegister && (next.arrivedAt <= s.attachedAt || progress.isFetchingBacklog())
}

// addToBatch adds next, unless it needs an offer or a gap of its own or does not fit.
func (s *Session) addToBatch(progress *cursor, next entry) bool {
	if _, isGap := s.findGap(progress, next); isGap || progress.sender == s.server.stateSender || s.mayHoldPayload(progress, next) {
		return false
	}
	encoding, payload := s.encodePayload(next)
	s.server.offerHeader = next.header.Expand()
	return encoding == wire.Plain && s.server.offerBatch.Add(&s.server.offerHeader, payload, link.MaxUnorderedBytes)
}

// isCatchingUp reports whether the next message is a backlog, or follows a batch and is not yet live traffic again.
func (c *cursor) isCatchingUp(now monotonic.Time) bool {
	return c.next.exists() && (c.next.isBacklog(now) || c.followsBatch && now.Sub(c.next.arrivedAt) >= caughtUpAge)
}
