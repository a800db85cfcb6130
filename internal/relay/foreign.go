package relay

import "github.com/kernwick/kernwick/internal/model/message"

// isForeignPosition reports whether resolved, from an Attach, is a retained message that does not target the
// device. No relay offers it such a message, so its inbox was another node's, and none of its claims is true.
func (s *Session) isForeignPosition(resolved message.ID) bool {
	known := s.server.streams[resolved.Sender]
	if known == nil {
		return false
	}
	last := known.findEntry(resolved.Serial)
	if last == nil || last.isExpired() || last.record.Targets.Contains(s.member) {
		return false
	}
	// A gap for purged messages may end with any earlier message.
	return resolved.Serial.After(known.origin.feed.Base.FindLastPurged(resolved.Sender, s.member))
}
