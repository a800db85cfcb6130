package relaydaemon

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestUnreadSenderStreamHoldsFewStatuses(t *testing.T) {
	const pageLength, maxStatusCount = 256, 10_000
	queue, page := &responseQueue{signal: make(chan struct{}, 1)}, &protocol.SenderEvents{Messages: make([]protocol.Status, pageLength)}
	for range 150_000 / pageLength {
		if queue.push(&protocol.Response{Sender: page, More: true}); !queue.isBacklogged() {
			t.Fatal("a queue with a full page is not backlogged")
		}
	}
	if responses, _ := queue.takeAll(); len(responses)*pageLength > maxStatusCount || queue.isBacklogged() {
		t.Errorf("the queue of one stream held %d statuses, and isBacklogged is %t after takeAll", len(responses)*pageLength, queue.isBacklogged())
	}
}
