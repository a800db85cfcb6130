package relay

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A sixteenth of each limit of a device is reserved for senders of safety messages, and for growing sequences.
const (
	maxListedBytes = link.MaxLeafMessageBytes / 16 * 15
	// A device of the first release holds 8,192 senders.
	maxListedCount = 8192 / 16 * 15
	// Senders of safety messages leave room for the two reserved senders, and for growing sequences.
	maxSafetyListedBytes = link.MaxLeafMessageBytes - 2<<10
	maxSafetyListedCount = 8192 - 2
)

// senderBudget protects a device that lists every sender in its Attach: once that
// exceeds the message limit, the device can never attach again. Near the limit, the
// messages of further senders stay pending, unless one of them is a safety message.
// At the limit those stay pending too, and the device is not current.
type senderBudget struct {
	// site is that of the device.
	site string
	// isUnlimited means that the last Attach was partial.
	isUnlimited              bool
	listedCount, listedBytes int
}

func (b *senderBudget) isExhausted() bool {
	return !b.isUnlimited && (b.listedCount >= maxListedCount || b.listedBytes >= maxListedBytes)
}

// isSafetyReserveExhausted is false for a device that has listed more than the message limit, since that limit does not apply to it.
func (b *senderBudget) isSafetyReserveExhausted() bool {
	return !b.isUnlimited && b.listedBytes <= link.MaxLeafMessageBytes && (b.listedCount >= maxSafetyListedCount || b.listedBytes >= maxSafetyListedBytes)
}

// addSender records that the device knows the sender of progress, through about serial.
func (b *senderBudget) addSender(progress *cursor, serial message.Serial) {
	if !progress.isCounted {
		progress.isCounted = true
		b.listedCount++
		b.listedBytes += len(message.ID{Sender: progress.sender, Serial: serial}.Append(nil))
	}
}

// admitSender reports whether the device may be sent the next offer or gap of progress.
func (b *senderBudget) admitSender(progress *cursor) bool {
	if progress.isCounted {
		return true
	}
	isReserved := zonestate.IsReserved(progress.sender) && progress.sender.Site() == b.site
	if isReserved || !b.isExhausted() || progress.latestSafety.After(progress.sent) && !b.isSafetyReserveExhausted() {
		b.addSender(progress, cmp.Or(progress.latest, progress.purged))
	}
	return progress.isCounted
}

// mayWithholdPurgedSafety reports whether the device may lack a purged safety message of progress. A tombstone has no priority.
func (b *senderBudget) mayWithholdPurgedSafety(progress *cursor, member memberset.Index) bool {
	return !progress.isCounted && b.isSafetyReserveExhausted() && progress.stream != nil &&
		(progress.stream.origin == nil || progress.stream.origin.feed.Base.FindLastPurged(progress.sender, member) != message.Serial{})
}
