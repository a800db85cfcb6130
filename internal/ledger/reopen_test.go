package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestSafetyPublishAfterAMessageOnADamagedPageReopensTheLeader(t *testing.T) {
	c := newArchivingCluster(t)
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00", func(p *protocol.Publish) { p.IdempotencyKey, p.Retention = "first", time.Hour })})
	c.publishAndArchive(40)
	c.publishAndArchive(300)
	damaged := c.waitForLeader()
	damaged.disk.SetUnreadable(damaged.listPageFiles()[0], 0)
	request := &protocol.Request{Operation: ledgertest.NewPublish("site=s00", func(p *protocol.Publish) { p.Priority, p.After, p.IdempotencyKey = message.Safety, "first", "second" })}
	ledgertest.ExpectError(t, c.callLeader(request).getLast().Err, protocol.NotLeader, "")
	c.waitUntilEqual()
	c.mustCall(request)
}
