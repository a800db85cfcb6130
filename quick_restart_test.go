package kernwick_test

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

func TestSecondStartWaitsForTheGrantsBeforeTheFirst(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	earliest := time.Now().Add(credit.ReclaimDelay).Truncate(time.Second) // File times may have only whole seconds.
	fleettest.RequireSuccess(t, openNode(t, fleet).Close())
	openNode(t, fleet)
	if remaining := time.Until(earliest); remaining > 0 {
		t.Errorf("the second start was %v early", remaining)
	}
}
