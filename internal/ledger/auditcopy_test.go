package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// auditDroppingHost loses every audit query.
type auditDroppingHost struct{ Host }

func (h auditDroppingHost) SendToVoter(name string, isBulk bool, data []byte) {
	if data[0] != protocol.AuditMessage {
		h.Host.SendToVoter(name, isBulk, data)
	}
}

func TestVoterIsRecoveringUntilItHasTheAuditHistory(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	wiped := c.nodes[(slices.Index(c.nodes, c.waitForLeader())+1)%3]
	wiped.disk = store.NewMemFS()
	wiped.startReplica()
	wiped.replica.config.Host = auditDroppingHost{wiped}
	isRecovering := func() bool {
		voters := c.mustCall(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Voters
		return slices.ContainsFunc(voters, func(voter protocol.VoterHealth) bool { return voter.Name == wiped.name && voter.Recovering })
	}
	c.runFor(30 * time.Second)
	if !isRecovering() {
		t.Fatal("the voter is caught up although no other voter has answered an audit query")
	}
	wiped.replica.config.Host = wiped
	c.waitUntil("the voter is caught up", func() bool { return !isRecovering() })
}
