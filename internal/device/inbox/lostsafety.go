package inbox

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// lostSafetyDelay is how long the relay must have had the Attach after a rewind. It exceeds the lifetime of an earlier receipt's packet.
const lostSafetyDelay = 2 * datagram.MaxLifetime

// maxLostSafetyIDCount keeps an Attach that reports lost messages of many senders within the limit of a message.
const maxLostSafetyIDCount = 1024

// ExpireLostSafety precedes each Advance. currentAt is as for PruneZonePayloads.
//
// A relay that knows of a rewind reports the node as current only if the site's own ledger does not retain the missing
// safety messages. It sends no gap if that ledger has lost their sender, so the inbox stores one itself.
func (in *Inbox) ExpireLostSafety(now, currentAt monotonic.Time) {
	u := &in.uplink
	if !in.HasLostSafety() || u.send == nil || u.mustReattach || in.log.Err() != nil {
		return
	}
	if u.attachAcknowledgedAt == 0 && (u.countBacklogBytes == nil || u.countBacklogBytes() == 0) {
		u.attachAcknowledgedAt = now
	}
	if u.attachAcknowledgedAt == 0 || currentAt < u.attachAcknowledgedAt.Add(lostSafetyDelay) {
		return
	}
	for _, s := range in.resolver.rewound {
		if s.sender.Site() != in.config.Site && s.lastSafety.After(s.unretainedSafety) {
			continue // A relay can be current without any trace of a cut-off site's retained messages.
		}
		if s.isUnsynced || len(s.pending) > 0 && !s.pending[0].previous.After(s.getResolved()) {
			continue // The relay has repeated the next entry.
		}
		if len(s.lostGaps) == 0 {
			s.lastSafety = s.getConfirmed() // The rest waits for a message of another priority.
		}
		for _, gap := range s.lostGaps {
			in.resolver.addGap(s, gap)
		}
		s.lostGaps = nil
		in.advanceStream(now, s)
	}
}
