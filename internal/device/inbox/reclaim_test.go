package inbox

import (
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestPartialPayloadThatFillsTheDiskYieldsToItsGapOrASafetyMessage(t *testing.T) {
	const size, capacityBytes = 8_000_000, 4_000_000
	closure := newOffer(closures, 0, 1, 10)
	closure.Header.Priority = message.Safety
	gap := newGap(0, 1, 1)
	gap.Sender = patches
	for _, test := range []struct {
		name                         string
		patchPriority                message.Priority
		data                         []byte
		isFirstFailure, restartsFull bool
		expected                     string
	}{
		{name: "gap", patchPriority: message.Safety, data: gap.Append(nil), expected: "expired:1-1"},
		{name: "gap after a restart", patchPriority: message.Bulk, data: gap.Append(nil), restartsFull: true, expected: "expired:1-1"},
		{name: "dropped closure", patchPriority: message.Bulk, data: encodeOffer(closure), expected: "1"},
		{name: "unsynced closure", patchPriority: message.Bulk, data: encodeOffer(closure), isFirstFailure: true, expected: "1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, patch := openInbox(t, store.NewMemFS()), newOffer(patches, 0, 1, size)
			patch.Header.Priority = test.patchPriority
			f.sendOffers(patch)
			f.serveWant(generatePayload(patch.Header), capacityBytes+size/10)
			f.RunFor(time.Minute)
			if test.restartsFull {
				f = openInbox(t, f.fs.Clone())
				f.RunFor(0)
			}
			f.fs.SetWriteError(syscall.ENOSPC)
			if !test.isFirstFailure {
				f.commitThrough(0)
			}
			for range 2 { // The relay repeats the message after the next Attach.
				f.sendMessage(append([]byte{}, test.data...))
				f.RunFor(2 * time.Second)
				if f.fs.Size() < capacityBytes {
					f.fs.SetWriteError(nil)
				}
				f.RunFor(2 * time.Second)
			}
			f.expectEntries(test.expected)
			if len(f.attaches) != 2 {
				t.Errorf("%d Attaches, expected one more after the recovery", len(f.attaches))
			}
		})
	}
}
