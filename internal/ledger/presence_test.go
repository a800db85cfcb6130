package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestNewLeaderCountsUnheardMembersAsUnknown(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.waitForLeader().cutPower()
	c.waitForLeader()
	health := c.mustCall(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health
	ledgertest.ExpectEqual(t, "unknown connections", health.MemberCount, health.UnknownConnectionCount)
	c.runFor(presenceTimeout)
	ledgertest.ExpectEqual(t, "unknown connections later", 0, c.mustCall(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health.UnknownConnectionCount)
}

func TestLastSeenTimeIsUnknownAfterAnInterruptionOfTheLeader(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster, *testNode){
		"another leader": func(c *testCluster, leader *testNode) {
			leader.replica.leadership.uptime = leaderUptime{}
			c.runFor(presenceTimeout + time.Second)
		},
		"pause": func(_ *testCluster, leader *testNode) {
			leader.replica.leadership.uptime.lastTurnAt = leader.getTime().Add(-time.Second)
		},
	} {
		c := newTestCluster(t, protocol.Limits{})
		leader := c.waitForLeader()
		c.runFor(time.Second)
		leader.replica.ObservePresence(leader.getTime(), Presence{Relay: leader.name, Connected: memberset.Of(ledgertest.Robot0)})
		c.runFor(time.Minute)
		request := &protocol.Request{Operation: &protocol.MembersQuery{Indexes: memberset.Of(ledgertest.Robot0), PresenceOnly: true}}
		ledgertest.ExpectEqual(t, "time is unknown before "+name, false, c.mustCall(request).Members.Members[0].LastSeenAt.IsZero())
		interrupt(c, leader)
		ledgertest.ExpectEqual(t, "time is unknown after "+name, true, c.mustCall(request).Members.Members[0].LastSeenAt.IsZero())
	}
}
