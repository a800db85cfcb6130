package relay

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// divergence describes a device whose position is a message that the ledger has lost. The resumed history can have
// messages before that position which the lost one never committed. The device would ignore their offers, so it
// gets a gap with their sequences in a later epoch, in which no message has those sequences.
type divergence struct {
	position message.Serial
	// bypassed has the messages for the device of the last epoch before position. Earlier epochs are common to both histories.
	bypassed []message.Serial
	gapEpoch message.Epoch
}

// findDivergence returns nil unless position is in a lost epoch and follows a message that targets member.
func (c *cursor) findDivergence(position message.Serial, member memberset.Index) *divergence {
	if c.stream == nil || c.stream.origin == nil {
		return nil
	}
	base := &c.stream.origin.feed.Base
	if position.Epoch >= base.Epoch || !position.After(base.FindLastPurged(c.sender, member)) {
		return nil
	}
	found := &divergence{position: position, gapEpoch: base.Epoch}
	epochStart := message.Serial{Epoch: position.Epoch}
	if later, hasLater := c.stream.findSerialFrom(epochStart); hasLater {
		found.gapEpoch = later.Epoch
		if found.gapEpoch == position.Epoch {
			return nil
		}
	}
	last, _ := c.stream.findSerialBefore(epochStart)
	for candidate := range c.stream.allBackward(message.Serial{Epoch: last.Epoch}, epochStart, func(targets *pageTargets) bool { return targets.all.Contains(member) }) {
		if c.stream.isTarget(candidate, member) {
			found.bypassed = append(found.bypassed, candidate.serial)
		}
	}
	slices.Reverse(found.bypassed)
	if found.bypassed == nil {
		return nil
	}
	return found
}

// findGap returns the gap for the bypassed messages that the device has not claimed. d may be nil.
func (d *divergence) findGap(c *cursor) (gap wire.Gap, found bool) {
	if d == nil || d.position != c.sent {
		return gap, false
	}
	bypassed := d.bypassed
	last, claimedThrough := bypassed[len(bypassed)-1], uint64(0)
	for claim := range c.iterateClaims() {
		if claim.Epoch == last.Epoch {
			claimedThrough = max(claimedThrough, claim.Last)
		}
	}
	first := slices.IndexFunc(bypassed, func(serial message.Serial) bool { return serial.Sequence > claimedThrough })
	if first < 0 {
		return gap, false
	}
	return wire.Gap{
		Previous: c.sent, Sender: c.sender, Epoch: d.gapEpoch, First: bypassed[first].Sequence, Last: last.Sequence, Reason: wire.GapExpired,
	}, true
}

func (d *divergence) hasGap(c *cursor) bool {
	_, found := d.findGap(c)
	return found
}

// findGenerationEnd returns the last purged message of the first block of epochs in (sent, last], or last if that is its own.
// A gap ends there, because a device cannot tell whether a later block continues the sequences of its application's cursor.
func (c *cursor) findGenerationEnd(last message.Serial) message.Serial {
	end := last
	for _, tombstone := range c.stream.origin.feed.Base.ListTombstones(c.sender) {
		serial := tombstone.Serial
		if !serial.After(c.sent) || serial.After(last) || last.Epoch.IsInBlockOf(serial.Epoch) {
			continue
		}
		if serial.Epoch.IsInBlockOf(end.Epoch) == serial.After(end) {
			end = serial
		}
	}
	return end
}

// mayHaveReusedSequences reports whether end is in a later generation than sent, and nothing shows that the ledger's history includes sent.
func (c *cursor) mayHaveReusedSequences(end message.Serial) bool {
	if next, found := c.stream.findSerialFrom(c.sent); found && next.Epoch.Continues(c.sent.Epoch) {
		return false
	}
	return !end.Epoch.Continues(c.sent.Epoch) && !c.stream.origin.feed.Base.IsInHistory(c.sender, c.sent)
}

// findCommonSequence returns the last sequence that is known to name the same message in the ledger's history and
// in that of the device, or 0. One epoch has one leader, so two histories that have a serial share all before it.
func (c *cursor) findCommonSequence() (common uint64) {
	addReached := func(reached message.Serial) {
		addKnown := func(known message.Serial) {
			if known.Epoch == reached.Epoch && !reached.After(c.sent) {
				common = max(common, min(known.Sequence, reached.Sequence))
			}
		}
		for _, tombstone := range c.stream.origin.feed.Base.ListTombstones(c.sender) {
			addKnown(tombstone.Serial)
		}
		if last, found := c.stream.findSerialBefore(message.Serial{Epoch: reached.Epoch + 1}); found {
			addKnown(last)
		}
	}
	addReached(c.sent)
	for claim := range c.iterateClaims() {
		addReached(claim.End())
	}
	return common
}

// claimTimeout is how long after an Attach a gap waits for the sender's claims. The next replay then sends it.
const claimTimeout = time.Second

// hasGapWithoutCommonSequence reports whether the next gap would start at sequence 1, unless the device's claims show a later start.
func (c *cursor) hasGapWithoutCommonSequence() bool {
	if len(c.claims) > 0 || c.sent.Sequence == 0 || !c.purged.After(c.sent) || c.stream.origin == nil {
		return false
	}
	last, found := c.findPurgedRange()
	return found && c.mayHaveReusedSequences(c.findGenerationEnd(last)) && c.findCommonSequence() == 0
}

func (s *Session) awaitsClaims(progress *cursor) bool {
	return s.server.now.Sub(s.attachedAt) < claimTimeout && progress.hasGapWithoutCommonSequence()
}

// holdsOutdatedZoneState reports whether the device's zone state precedes the ledger's epoch. Each epoch begins
// with a new state for every subscriber, so this lasts only if the ledger has lost the device's subscription.
func (s *Session) holdsOutdatedZoneState() bool {
	site := s.server.config.Site
	progress, own := s.cursors[zonestate.GetStateSender(site)], s.server.origins[site]
	return progress != nil && own != nil && progress.resolved.Epoch != 0 && progress.resolved.Epoch < own.feed.Base.Epoch
}

// isOtherHistory reports whether a claim of epoch may predate or postdate the ledger epoch of the feed.
func (o *origin) isOtherHistory(epoch message.Epoch) bool { return !epoch.Continues(o.feed.Base.Epoch) }
