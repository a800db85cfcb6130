package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestDelayedCloseAndReleaseWithoutATicketEndNoNewerClosure(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	closing := &protocol.Request{Nonce: 1, Caller: "door", Operation: &protocol.CloseZone{Zone: "z0", Holder: "door"}}
	release := newRelease("door", c.mustCall(closing).ClosureID, "")
	release.Nonce = 2
	c.mustCall(release)
	c.closeZone("door", "")
	for _, node := range c.nodes {
		for number := range uint64(fsm.MaxNonceCount) {
			node.replica.state.Nonces.AddResult(fsm.NonceResult{Nonce: 10 + number, Class: fsm.ZoneChanges})
		}
	}
	c.mustCall(closing)
	ledgertest.ExpectError(t, c.callLeader(release).getLast().Err, protocol.PreconditionFailed, "closure_id")
}
