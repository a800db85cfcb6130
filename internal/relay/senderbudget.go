package relay

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A sixteenth of each limit of a device is reserved for senders of safety messages, and for growing sequences.
const (
	maxListedBytes = link.MaxLeafMessageBytes / 16 * 15
	// A device of the first release holds 8,192 senders.
	maxListedCount = 8192 / 16 * 15
)

// senderBudget protects a device that lists every sender in its Attach: once that
// exceeds the message limit, the device can never attach again. Near the limit, the
// messages of further senders stay pending, unless one of them is a safety message.
type senderBudget struct {
	// isUnlimited means that the last Attach was partial.
	isUnlimited              bool
	listedCount, listedBytes int
}

func (b *senderBudget) isExhausted() bool {
	return !b.isUnlimited && (b.listedCount >= maxListedCount || b.listedBytes >= maxListedBytes)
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
	if !progress.isCounted && (!b.isExhausted() || progress.latestSafety.After(progress.sent)) {
		b.addSender(progress, cmp.Or(progress.latest, progress.purged))
	}
	return progress.isCounted
}
