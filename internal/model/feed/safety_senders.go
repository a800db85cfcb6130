package feed

import "github.com/kernwick/kernwick/internal/model/message"

// recentRecordCount bounds the search for a sender's safety messages.
const recentRecordCount = 256

// HasRecentSafetyMessage reports whether one of the last records is a safety message of sender. The next one would wait for a payload of that sender.
func (f *Feed) HasRecentSafetyMessage(sender message.Sender) bool {
	for record := range f.AllReadableAfter(f.Head() - min(f.Head(), recentRecordCount)) {
		if record.Kind == Publish && record.Header.Sender == sender && record.Header.Priority == message.Safety {
			return true
		}
	}
	return false
}
