package relay

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A device that has lost another site's safety message is not ready while that may be retained. A relay
// without the message knows that it is not only if its feed or summary is at least as new as the message.

// findLastSerial returns the latest safety message of sender that the summary has ever named.
func (s *safetySummary) findLastSerial(sender message.Sender) (last message.Serial) {
	for _, named := range s.LastSerials[sender] {
		if named.Serial.After(last) {
			last = named.Serial
		}
	}
	return last
}

// keepLastSerial makes findLastSerial at least serial, with an element that has no members.
func (s *safetySummary) keepLastSerial(sender message.Sender, serial message.Serial) {
	if !serial.After(s.findLastSerial(sender)) {
		return
	}
	if s.LastSerials == nil {
		s.LastSerials = feed.LastSerials{}
	}
	s.LastSerials[sender] = append(slices.Clip(s.LastSerials[sender]), feed.LastSerial{Serial: serial})
}

func hasMembers(named feed.LastSerial) bool { return !named.Members.IsEmpty() }

// reportEndedRetentions answers each of lostSafety once.
func (s *Session) reportEndedRetentions() {
	s.lostSafety = slices.DeleteFunc(s.lostSafety, func(lost message.ID) bool {
		progress := s.cursors[lost.Sender]
		if progress == nil || !lost.Serial.After(progress.resolved) {
			return true
		}
		if !s.hasRetentionEnded(progress, lost.Serial) {
			return false
		}
		gap := wire.Gap{
			Previous: progress.resolved, Sender: lost.Sender, Epoch: lost.Serial.Epoch, First: lost.Serial.Sequence, Last: lost.Serial.Sequence,
			Reason: wire.GapExpired, Detail: wire.UnretainedDetail,
		}
		s.connection.Send(link.Control, gap.Append(nil))
		return true
	})
}

// hasRetentionEnded reports whether no safety message through lost that the device lacks is retained.
func (s *Session) hasRetentionEnded(progress *cursor, lost message.Serial) bool {
	server, sender := s.server, progress.sender
	loaded, summary := server.origins[sender.Site()], server.summaries.byOrigin[sender.Site()]
	if progress.latest.After(progress.resolved) || progress.sent.After(progress.resolved) {
		return false // The device first gets what the relay has.
	}
	if summary != nil {
		if summary.LastSerials.Find(sender, s.member).After(progress.resolved) && !server.getRetentionEnds(summary).hasEnded(server.now, sender) {
			return false
		}
		if summary.Watermark.Epoch > lost.Epoch || !lost.After(summary.findLastSerial(sender)) {
			return true
		}
	}
	return loaded != nil && loaded.feed.Base.Epoch > lost.Epoch
}
