package testcheck

import (
	"testing"
	"time"
)

// DurationOrder states that Shorter must be less than Longer. Consequence says what happens otherwise.
type DurationOrder struct {
	Shorter, Longer time.Duration
	Consequence     string
}

// ExpectDurationOrders fails the test for each order that does not hold.
func ExpectDurationOrders(t *testing.T, orders []DurationOrder) {
	t.Helper()
	for _, order := range orders {
		if order.Shorter >= order.Longer {
			t.Errorf("%s is not less than %s, so %s", order.Shorter, order.Longer, order.Consequence)
		}
	}
}
