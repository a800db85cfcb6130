//go:build !race

package link

import "testing"

// Under the race detector, sync.Pool discards a random quarter of the send buffers, so the allocation count is valid only without it.
func TestExchangeDoesNotAllocate(t *testing.T) {
	for name, send := range senders {
		checkEqual(t, "allocations per "+name, testing.AllocsPerRun(1000, newExchange(t, send)), 0)
	}
}
