package ledger

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/message"
)

// confirmOutsideZone waits for the broadcast, and confirms it for the robots that are not in z0.
func (c *testCluster) confirmOutsideZone(sender message.Sender) {
	c.runFor(2 * zoneBroadcastInterval)
	c.confirmLatestMessage(sender, 1, robot1, robot3)
}

func TestRobotOutsideAZoneBlocksWhileItsOpenStateMayBeValid(t *testing.T) {
	for name, unblock := range map[string]func(*testCluster){
		"confirmation": func(c *testCluster) { c.confirmLatestMessage(stateSender, 1, robot1) },
		"staleness":    func(c *testCluster) { c.runFor(200 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newZoneCluster(t, stateReader)
			c.closeZone("door", "")
			c.runFor(1800 * time.Millisecond)
			c.confirmLatestMessage(stateSender, 1, robot0, robot2, robot3)
			c.expectClearance(zoneQuery, "robot-1:pending")
			unblock(c)
			c.expectClearance(zoneQuery, "clear")
		})
	}
}

func TestCopyAtTheAddressOfARunningRobotWaitsUntilThatHasNoValidState(t *testing.T) {
	c, address := newZoneCluster(t, stateReader), netip.MustParseAddrPort("192.0.2.1:61000")
	original := c.registerStartFrom(address, 1)
	c.runFor(2 * duplicateDetectionTime)
	clone := c.registerStartFrom(address, original)
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, robot2)
	c.confirmLatestMessage(stateSender, clone, robot0)
	c.runFor(1500 * time.Millisecond)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.runFor(300 * time.Millisecond)
	c.expectClearance(zoneQuery, "clear")
}

func TestCopyOfASilentRobotConfirmsNothing(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	clone := c.registerStartFrom(netip.MustParseAddrPort("192.0.2.2:61000"), 1)
	c.runFor(2 * duplicateDetectionTime)
	c.confirmLatestMessage(stateSender, 1, robot2)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.confirmLatestMessage(stateSender, clone, robot0)
	var symptom error
	if c.mustCall(&Request{Operation: zoneQuery}).Clearance.Clear {
		symptom = errors.New("z0 is clear although only a copy of robot-0 has confirmed the closure")
	}
	knownbug.ExpectFailure(t, "K2", symptom)
}
