package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestNewLeaderCountsUnheardMembersAsUnknown(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.waitForLeader().cutPower()
	c.waitForLeader()
	health := c.mustCall(&Request{Operation: &HealthQuery{}}).Health
	expectEqual(t, "unknown connections", health.MemberCount, health.UnknownConnectionCount)
	c.runFor(presenceTimeout)
	expectEqual(t, "unknown connections later", 0, c.mustCall(&Request{Operation: &HealthQuery{}}).Health.UnknownConnectionCount)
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
		c := newTestCluster(t, Limits{})
		leader := c.waitForLeader()
		c.runFor(time.Second)
		leader.replica.ObservePresence(leader.getTime(), Presence{Relay: leader.name, Connected: memberset.Of(robot0)})
		c.runFor(time.Minute)
		request := &Request{Operation: &MembersQuery{Indexes: memberset.Of(robot0), PresenceOnly: true}}
		expectEqual(t, "time is unknown before "+name, false, c.mustCall(request).Members.Members[0].LastSeenAt.IsZero())
		interrupt(c, leader)
		expectEqual(t, "time is unknown after "+name, true, c.mustCall(request).Members.Members[0].LastSeenAt.IsZero())
	}
}
