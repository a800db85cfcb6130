package relay

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// maxInlineBytes bounds a payload that travels inside its offer. A device with
// a small buffer gets at most an eighth of that buffer.
const maxInlineBytes = 16 << 10

// minDeferredBytes is the smallest payload that is worth a request and a packet of its own.
const minDeferredBytes = 512

// caughtUpAge is the age of the first message that a device which fetches a backlog gets as live traffic again. It exceeds the usual hold.
const caughtUpAge = 500 * time.Millisecond

// queueCursor queues progress in the class of its next offer, if it has one, and reports whether that changed anything.
func (s *Session) queueCursor(now monotonic.Time, progress *cursor) bool {
	if !s.canSend(progress) || !s.senders.admitSender(progress) {
		return false
	}
	class := progress.getClass(now)
	if class >= progress.queuedClass {
		return false
	}
	progress.queuedClass = class
	s.queues[class].Push(progress)
	return true
}

// scheduleCursor sends the next offer of progress at once, unless it already waits for a deadline.
func (s *Session) scheduleCursor(now monotonic.Time, progress *cursor) {
	if s.queueCursor(now, progress) {
		s.connection.Wake(progress.queuedClass)
	}
}

// wakeClasses sends the waiting offers of the classes through last.
func (s *Session) wakeClasses(last link.Class) {
	for class := range last + 1 {
		if s.queues[class].Len() > 0 {
			s.connection.Wake(class)
		}
	}
}

// startBurst sends all waiting offers.
func (s *Session) startBurst() {
	s.wakeClasses(link.Bulk)
	s.isInBurst = true
	s.finishBurst()
}

func (s *Session) getTransmissionTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(max(s.connection.Capabilities().BytesPerSecond, 1))
}

// Produce sends one offer, gap or block of class, and reports whether there was
// one. Senders take turns, and offers precede blocks.
func (s *Session) Produce(now monotonic.Time, class link.Class) bool {
	for waiting := &s.queues[class]; waiting.Len() > 0; {
		progress := waiting.Pop()
		if progress.queuedClass != class {
			continue
		}
		progress.queuedClass = notQueued
		if !s.canSend(progress) {
			continue
		}
		if next, isReadable := s.server.loadEntry(progress.stream, progress.stream.refreshEntry(progress.next)); isReadable {
			if next.exists() && next.isBacklog(now) {
				s.server.scheduler.backlogAt = now
			}
			if !s.sendBatch(now, progress, next, class) {
				s.sendNext(now, progress, next, class)
			}
			return true
		}
	}
	s.finishBurst()
	return s.uploads.Produce(now, class)
}

// hasBurstOffer reports whether a burst is in progress and has another offer.
func (s *Session) hasBurstOffer() bool {
	return s.isInBurst && s.queues[link.Safety].Len()+s.queues[link.Normal].Len() > 0
}

// finishBurst ends a burst whose offers are all sent.
func (s *Session) finishBurst() {
	if s.isInBurst && !s.hasBurstOffer() {
		s.isInBurst, s.timer.isOpen = false, false
	}
}

// sendNext sends one offer or gap. next is the loaded form of progress.next.
func (s *Session) sendNext(now monotonic.Time, progress *cursor, next entry, class link.Class) {
	offer := wire.Offer{Previous: progress.sent}
	wasUrgent := progress.isUrgent()
	gap, isGap := s.findGap(progress, next)
	if isGap {
		progress.markSent(message.Serial{Epoch: gap.Epoch, Sequence: gap.Last}, s.member)
	} else {
		s.server.offerHeader = next.header.Expand()
		offer.Header = &s.server.offerHeader
		offer.Encoding, offer.Payload = s.choosePayload(now, progress, next)
		if offer.Encoding == wire.Absent && offer.Header.Size > maxInlineBytes {
			progress.latestTransfer = next.serial
		}
		progress.markSent(progress.next.serial, s.member)
	}
	s.scheduleCursor(now, progress)
	offer.More = s.queues[class].Len() > 0 || s.hasBurstOffer()
	if wasUrgent {
		offer.More = s.isInBurst && s.queues[link.Safety].Len() > 0
	}
	if s.isInBurst {
		s.timer.noteOffer(now, progress, s.getTransmissionTime(len(offer.Payload)))
		s.finishBurst()
	}
	if isGap {
		s.server.scratch = gap.Append(s.server.scratch[:0])
	} else {
		s.server.scratch = offer.AppendPrefix(s.server.scratch[:0])
	}
	s.parts = [2][]byte{s.server.scratch, offer.Payload}
	// Only what a closure or a clearance waits for is worth the airtime of redundancy. A zone state requires the robots that can block its zones.
	if class == link.Safety && !wasUrgent {
		s.connection.SendQuietly(class, s.parts[:]...)
	} else {
		s.connection.Send(class, s.parts[:]...)
	}
	s.parts = [2][]byte{}
}

// choosePayload returns what the next offer carries of its payload.
func (s *Session) choosePayload(now monotonic.Time, progress *cursor, next entry) (wire.Encoding, []byte) {
	if s.takesDelta(progress, next) {
		return s.encodeState(next)
	}
	encoding, payload := s.encodePayload(next)
	if encoding == wire.Plain && (s.mayHoldPayload(progress, next) || s.deferPayload(now, progress, next)) {
		return wire.Absent, nil
	}
	return encoding, payload
}

// mayHoldPayload reports whether the next offer waits behind a transfer, and is so old that the device's previous relay has probably sent it.
func (s *Session) mayHoldPayload(progress *cursor, next entry) bool {
	return progress.latestTransfer.After(progress.resolved) && next.header.Size >= minDeferredBytes &&
		next.arrivedAt < s.attachedAt && !next.isBacklog(s.attachedAt)
}

// deferPayload reports whether the device must fetch the payload of the next offer, and records that.
//
// After a loss, the stream data behind the hole occupies the device's window until the hole is repaired.
// Chunks do not, so they keep such a link full, but cost more airtime. journal/decisions/catch-up.md has the measurements.
func (s *Session) deferPayload(now monotonic.Time, progress *cursor, next entry) bool {
	if next.header.Size < minDeferredBytes || !s.connection.IsWindowLimited() {
		return false
	}
	// A live message waits for the backlog of its sender, so its payload must not overtake that.
	if next.isBacklog(now) || progress.isFetchingBacklog() && now.Sub(next.arrivedAt) >= caughtUpAge {
		progress.deferredBacklog = next.serial
	} else if !progress.isFetchingBacklog() {
		return false
	}
	progress.deferred = append(progress.deferred, deferredOffer{serial: next.serial, previous: progress.sent})
	return true
}

// withdrawMessage sends a gap for one expired message that has a deferred offer or is resolved, and reports whether it did.
// The oldest messages of a backlog expire continually, so repeating every later offer would fill the link.
func (s *Session) withdrawMessage(progress *cursor, serial message.Serial) bool {
	offer, found := progress.findDeferredOffer(serial)
	if !found && progress.isResolvedAndKnown(serial, s.member) {
		// The device fetches it only for its receipt. This gap resolves nothing, so its predecessor need not target the device.
		offer.previous, found = message.Serial{Epoch: serial.Epoch, Sequence: serial.Sequence - 1}, true
	}
	if found {
		gap := wire.Gap{
			Previous: offer.previous, Sender: progress.sender, Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence, Reason: wire.GapExpired,
		}
		s.server.scratch = gap.Append(s.server.scratch[:0])
		s.connection.Send(link.Promoted, s.server.scratch)
	}
	return found
}

// findGap returns the gap that comes next in place of an offer, if there is one.
func (s *Session) findGap(progress *cursor, next entry) (wire.Gap, bool) {
	if gap, found := progress.divergence.findGap(progress); found {
		return gap, true
	}
	gap := wire.Gap{Previous: progress.sent, Sender: progress.sender, Reason: wire.GapExpired}
	if last, found := progress.findPurgedRange(); found {
		end := progress.findGenerationEnd(last)
		gap.Epoch, gap.First, gap.Last = end.Epoch, progress.sent.Sequence+1, end.Sequence
		if gap.First > gap.Last || progress.mayHaveReusedSequences(end) {
			gap.First = min(progress.findCommonSequence()+1, gap.Last)
		}
		// The range may contain no message for the device, so it gets no notice of its own if an expired one follows.
		if next.exists() && next.isExpired && last != progress.purged && end == last {
			gap.Last = next.serial.Sequence
		}
		return gap, true
	}
	gap.Epoch, gap.First, gap.Last = next.serial.Epoch, next.serial.Sequence, next.serial.Sequence
	switch header := next.header; {
	case progress.isWithdrawn(next):
		// A purged message may lie between two entries, so only a fully known history is merged.
		for !progress.purged.After(progress.sent) {
			next = progress.findTargeted(next.serial, s.member)
			if !next.exists() || !progress.isWithdrawn(next) || next.serial.Epoch != gap.Epoch {
				break
			}
			gap.Last = next.serial.Sequence
		}
	case header.MinFormat > s.connection.Capabilities().MaxFormat:
		gap.Reason = wire.GapFormat
		gap.Detail = fmt.Sprintf("min_format is %d and the device speaks format %d", header.MinFormat, s.connection.Capabilities().MaxFormat)
	case !s.connection.Capabilities().AcceptsContentType(header.ContentType) && progress.sender != s.server.stateSender:
		gap.Reason = wire.GapContentType
		gap.Detail = fmt.Sprintf("the application does not accept content type %q", header.ContentType)
		gap.Detail = gap.Detail[:min(len(gap.Detail), receipt.MaxDetailLength)]
	default:
		return gap, false
	}
	return gap, true
}

// findPurgedRange returns the end of the range after sent, and before next, in
// which purged messages may have targeted the device.
func (c *cursor) findPurgedRange() (last message.Serial, found bool) {
	last = c.purged
	if c.next.exists() && !c.next.serial.After(last) {
		last = message.Serial{Epoch: c.next.serial.Epoch, Sequence: c.next.serial.Sequence - 1}
		// Sequences continue across epochs, unless sent belongs to a lost history.
		if last.Sequence == c.sent.Sequence &&
			(last.Epoch.Continues(c.sent.Epoch) || c.stream.findEntry(c.sent) != nil || c.stream.origin.feed.Base.IsInHistory(c.sender, c.sent)) {
			return last, false
		}
		if last.Sequence <= c.sent.Sequence && last.Sequence == c.findCommonSequence() {
			return last, false
		}
	}
	return last, last.After(c.sent) && last.Sequence > 0
}

// encodePayload chooses the representation of a payload for the device.
func (s *Session) encodePayload(offered entry) (wire.Encoding, []byte) {
	size := uint64(offered.header.Size)
	if size == 0 {
		return wire.Plain, nil
	}
	if size > min(maxInlineBytes, s.connection.Capabilities().BufferBytes/8) {
		return wire.Absent, nil
	}
	plain := offered.blob.ReadAll()
	if plain == nil {
		return wire.Absent, nil
	}
	if s.connection.Format() >= message.FormatV2 {
		if compressed := s.server.compressor.compress(offered.header.Digest, plain); compressed != nil {
			return wire.Zstd, compressed
		}
	}
	return wire.Plain, plain
}
