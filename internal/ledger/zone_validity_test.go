package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// confirmOutsideZone waits for the broadcast, and confirms it for the robots that are not in z0.
func (c *testCluster) confirmOutsideZone(sender message.Sender) {
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.confirmLatestMessage(sender, 1, ledgertest.Robot1, ledgertest.Robot3)
}

func TestRobotOutsideAZoneBlocksWhileItsOpenStateMayBeValid(t *testing.T) {
	for name, unblock := range map[string]func(*testCluster){
		"confirmation": func(c *testCluster) { c.confirmLatestMessage(stateSender, 1, ledgertest.Robot1) },
		"staleness":    func(c *testCluster) { c.runFor(200 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newZoneCluster(t, stateReader)
			c.closeZone("door", "")
			c.runFor(1800 * time.Millisecond)
			c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
			c.expectClearance(zoneQuery, "robot-1:pending")
			unblock(c)
			c.expectClearance(zoneQuery, "clear")
		})
	}
}

func TestCopyOfARunningRobotWaitsUntilThatHasNoValidState(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.registerStart()
	c.runFor(2 * protocol.SilenceTimeout)
	clone := c.registerStart()
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot2)
	c.confirmLatestMessage(stateSender, clone, ledgertest.Robot0)
	c.runFor(1500 * time.Millisecond)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.runFor(300 * time.Millisecond)
	c.expectClearance(zoneQuery, "clear")
}

// An unbound key cannot tell a copy from a restart, so the copy may confirm. The silent robot then has no lease.
func TestCopyOfASilentRobotConfirmsOnlyOnceThatHasNoLease(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	clone := c.registerStart()
	c.expectLeaseHolder(0)
	c.runFor(2 * protocol.SilenceTimeout)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.confirmLatestMessage(stateSender, clone, ledgertest.Robot0)
	c.expectClearance(zoneQuery, "clear")
	c.expectLeaseHolder(clone)
}

// expectWaitForRobot1 requires that only robot1, which is outside z0, blocks until about duration from now.
func (c *testCluster) expectWaitForRobot1(sender message.Sender, duration time.Duration) {
	c.t.Helper()
	c.runFor(duration - 200*time.Millisecond)
	c.confirmLatestMessage(sender, 1, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
	c.expectClearance(zoneQuery, "robot-1:pending")
	c.runFor(200*time.Millisecond + duration/ledgertime.ClockRateDivisor)
	c.expectClearance(zoneQuery, "clear")
}

func TestWaitForARobotOutsideCountsFromWhenItCanLearnOfTheClosure(t *testing.T) {
	declare := func(c *testCluster, settings roster.Settings) {
		c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
	}
	for name, test := range map[string]struct {
		robotClass, payload string
		announce            func(*testCluster)
		sender              message.Sender
	}{
		"late payload":     {"robot", "", func(c *testCluster) { c.closeZone("door", "closed") }, payloadSender},
		"late zone_state":  {"robot", "", func(c *testCluster) { declare(c, ledgertest.NewZoneSettings(stateReader)) }, stateSender},
		"late robot class": {"other", "closed", func(c *testCluster) { declare(c, ledgertest.NewZoneSettings(roster.ClassSettings{})) }, payloadSender},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, protocol.Limits{}, roster.Settings{RobotClasses: []string{test.robotClass}, PositionsNeverLapse: true})
			c.closeZone("operator", test.payload)
			c.runFor(time.Minute)
			test.announce(c)
			c.expectWaitForRobot1(test.sender, 2*time.Second)
		})
	}
}

func TestRobotOutsideGetsItsBrakingTimeAlthoughItsGuaranteeDoesNotApply(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(newGuaranteedClass(2 * time.Second))}})
	c.closeZone("door", "")
	c.expectWaitForRobot1(stateSender, 3*time.Second)
}

func TestCopyThatRestartsStillWaitsUntilTheOriginalHasNoValidState(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(time.Minute))
	c.registerStart()
	c.runFor(2 * outageTimeout)
	for _, node := range c.nodes {
		node.replica.state.Members.States[ledgertest.Robot0].IsUnreachable = true
	}
	clone := c.registerStart()
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot2)
	c.confirmLatestMessage(stateSender, clone, ledgertest.Robot0)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.runFor(52 * time.Second)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.runFor(10 * time.Second)
	c.expectClearance(zoneQuery, "clear")
}

func TestCopyClearsNoZoneWhileTheOriginalMayStillBrake(t *testing.T) {
	const maxStaleness = 5 * time.Second
	for _, form := range []string{"zone", "message"} {
		t.Run(form, func(t *testing.T) {
			class := newGuaranteedClass(maxStaleness)
			c := newZoneCluster(t, class)
			clone := c.registerStart()
			revokedAt := c.now
			c.waitForKey(ledgertest.Robot0)
			query := zoneQuery
			if form == "zone" {
				c.closeZone("door", "")
				c.confirmOutsideZone(stateSender)
				c.confirmLatestMessage(stateSender, 1, ledgertest.Robot2)
				c.confirmLatestMessage(stateSender, clone, ledgertest.Robot0)
			} else {
				query = c.publishUnconfirmedClosure()
				c.confirmDelivery(query.ID, ledgertest.Robot1, ledgertest.Robot2, ledgertest.Robot3)
				c.mergeFact(ledgertest.NewFact(query.ID, receipt.Delivered, clone, ledgertest.Robot0))
			}
			stopTime := ledgertime.AddClockMargin(maxStaleness + class.StopGuarantee.BrakingTime)
			c.expectClearAfter(*query, "robot-0:restarted", stopTime-c.now.Sub(revokedAt))
		})
	}
}
