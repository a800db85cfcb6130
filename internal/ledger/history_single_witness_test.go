package ledger

import (
	"testing"
	"time"
)

func TestOneDeviceRaisesTheEpochOnlyOnce(t *testing.T) {
	c := newTestCluster(t, Limits{})
	for _, node := range c.nodes {
		node.wallOffset = -time.Hour
	}
	claimed := c.restartFromDisks(createEmptyDisk).lastID
	for _, isRaiseExpected := range []bool{true, false} {
		c.confirmDelivery(claimed, robot1)
		c.runFor(time.Second)
		epoch := c.getHealth().Epoch
		expectEqual(t, "epoch is above the claimed one", isRaiseExpected, epoch > claimed.Serial.Epoch)
		claimed.Serial.Epoch = epoch + 10*skippedEpochCount
	}
}

func TestEachDeviceRaisesTheEpochAfterTwoLosses(t *testing.T) {
	c := newTestCluster(t, Limits{})
	for _, node := range c.nodes {
		node.wallOffset = -time.Hour
	}
	claimed := c.restartFromDisks(createEmptyDisk).lastID
	for _, robot := range allRobots[:2] {
		c.confirmDelivery(claimed, robot)
		c.runFor(time.Second)
		expectEqual(t, "epoch is above the claimed one", true, c.getHealth().Epoch > claimed.Serial.Epoch)
		claimed.Serial.Epoch += 100 * skippedEpochCount
	}
}
