package ledger

import (
	"syscall"
	"testing"
	"time"
)

func TestReadErrorsOnEveryVoterLoseNoMessage(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, time.Minute} {
		t.Run(duration.String(), func(t *testing.T) {
			c := newArchivingCluster(t)
			ids := c.publishAndArchive(40)
			c.publishAndArchive(300)
			leader := c.waitForLeader()
			for _, node := range c.nodes {
				node.disk.SetReadError(syscall.EIO)
			}
			// Every voter needs a page to apply this command.
			leader.submitRequest(&Request{Operation: &Expire{ID: ids[0]}})
			c.runFor(duration)
			for _, node := range c.nodes {
				node.disk.SetReadError(nil)
			}
			c.runFor(2 * reopenInterval)
			c.waitUntilEqual()
			for _, id := range ids {
				expectEqual(t, "ID", id, c.mustCall(&Request{Operation: &StatusQuery{ID: id}}).Status.ID)
			}
		})
	}
}
