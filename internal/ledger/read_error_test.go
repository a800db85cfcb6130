package ledger

import (
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestReadErrorsOnEveryVoterLoseNoMessage(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, time.Minute} {
		t.Run(duration.String(), func(t *testing.T) {
			c := newArchivingCluster(t)
			ids := c.publishAndArchive(40)
			c.publishAndArchive(300)
			for _, node := range c.nodes {
				node.disk.SetReadError(syscall.EIO)
				node.replica.reopening.readErr, node.deadline = syscall.EIO, 0 // As after a failed read of a page in a job.
			}
			c.runFor(duration)
			for _, node := range c.nodes {
				node.disk.SetReadError(nil)
			}
			c.runFor(2 * reopenInterval)
			c.waitUntilEqual()
			for _, id := range ids {
				ledgertest.ExpectEqual(t, "ID", id, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.ID)
			}
		})
	}
}
