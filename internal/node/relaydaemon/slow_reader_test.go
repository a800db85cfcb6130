package relaydaemon

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestUnreadSenderStreamHoldsFewStatuses(t *testing.T) {
	// A status takes over 100 bytes, so maxStatusCount is far above the 32 KiB that the manual allows a stream.
	const pageLength, maxStatusCount = 256, 10_000
	queue, page := &responseQueue{signal: make(chan struct{}, 1)}, &protocol.SenderEvents{}
	page.Messages = slices.Grow(page.Messages, pageLength)[:pageLength]
	for range 150_000 / pageLength {
		queue.push(&protocol.Response{Sender: page, More: true})
	}
	var symptom error
	if responses, _ := queue.takeAll(); len(responses)*pageLength > maxStatusCount {
		symptom = fmt.Errorf("the queue of one stream holds %d statuses", len(responses)*pageLength)
	}
	knownbug.ExpectFailure(t, "limits-05", symptom)
}
