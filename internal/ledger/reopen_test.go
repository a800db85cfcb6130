package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestSafetyPublishAfterAMessageOnADamagedPageReopensTheLeader(t *testing.T) {
	c := newArchivingCluster(t)
	c.mustCall(&Request{Operation: newPublish("site=s00", func(p *Publish) { p.IdempotencyKey, p.Retention = "first", time.Hour })})
	c.publishAndArchive(40)
	c.publishAndArchive(300)
	damaged := c.waitForLeader()
	damaged.disk.SetUnreadable(damaged.listPageFiles()[0], 0)
	request := &Request{Operation: newPublish("site=s00", func(p *Publish) { p.Priority, p.After, p.IdempotencyKey = message.Safety, "first", "second" })}
	expectError(t, c.callLeader(request).getLast().Err, NotLeader, "")
	c.waitUntilEqual()
	c.mustCall(request)
}
