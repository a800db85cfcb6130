package kernwick_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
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

func TestStartWaitsForTheLargeGrantOfATransfer(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node := openNode(t, fleet)
	time.Sleep(credit.ReclaimDelay) // The first start no longer delays the second.
	payload := make([]byte, 2<<20)
	_, _ = rand.Read(payload)
	earliest := time.Now().Add(credit.FullWindowReclaimDelay)
	fleet.WaitUntilResolved(fleet.Publish(protocol.Publish{}, payload))
	fleettest.RequireSuccess(t, node.Close())
	openNode(t, fleet)
	if remaining := time.Until(earliest); remaining > 0 {
		t.Errorf("the second start was %v early", remaining)
	}
}
