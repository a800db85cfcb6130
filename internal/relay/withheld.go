package relay

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// cursorWaitTimeout is the longest time after an Attach for which a device waits for its application's cursor.
const cursorWaitTimeout = 5 * time.Second

// reportWithheldReceipt follows a Skipped claim that ends at last. If that message is retained, the device may be waiting for its application's cursor.
// The ledger of another site then postpones the expiry. The report names only a message of the feed, so it is no evidence of a cursor's lost history.
func (s *Session) reportWithheldReceipt(now monotonic.Time, progress *cursor, last message.Serial) {
	if progress.sender.Site() == s.server.config.Site || progress.stream == nil || s.isReplaced() {
		return
	}
	if withheld := progress.stream.findEntry(last); withheld != nil && !withheld.isExpired && progress.stream.isTarget(*withheld, s.member) {
		id := message.ID{Sender: progress.sender, Serial: last}
		s.withheld = append(slices.DeleteFunc(s.withheld, func(earlier message.ID) bool { return earlier.Sender.Site() == id.Sender.Site() }), id)
		s.reportSkipped(now, id)
	}
}

// repeatWithheldReceipts repairs a lost report. A claim can stay Skipped for good, so the repetition ends with the device's wait.
func (s *Session) repeatWithheldReceipts(now monotonic.Time) {
	if len(s.withheld) > 0 && (now.Sub(s.attachedAt) >= cursorWaitTimeout || s.isReplaced()) {
		s.withheld = nil
	}
	for _, id := range s.withheld {
		s.reportSkipped(now, id)
	}
}

func (s *Session) reportSkipped(now monotonic.Time, id message.ID) {
	claim := receipt.Claim{Sender: id.Sender, Epoch: id.Serial.Epoch, First: id.Serial.Sequence, Last: id.Serial.Sequence, Outcome: receipt.Skipped}
	s.server.config.Upstream.ReportClaim(now, &claim, s.member, 0, false)
}
