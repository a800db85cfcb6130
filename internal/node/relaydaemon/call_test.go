package relaydaemon

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestOverflowedQueueNeverResumesAfterADroppedResponse(t *testing.T) {
	queue := &responseQueue{signal: make(chan struct{}, 1)}
	for _, expectedCount := range []int{maxQueuedResponseCount, 0} {
		for range maxQueuedResponseCount + 1 {
			queue.push(&protocol.Response{More: true})
		}
		if responses, hasOverflowed := queue.takeAll(); len(responses) != expectedCount || !hasOverflowed {
			t.Errorf("takeAll = %d responses, %t; expected %d, true", len(responses), hasOverflowed, expectedCount)
		}
	}
}
