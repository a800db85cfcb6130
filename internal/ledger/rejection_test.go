package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestCopiesOfAPublishHaveOneResultUnderDifferentLimits(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	publishCopy := func(nonce uint64, maxRetention time.Duration) *protocol.Response {
		c.waitForLeader().replica.config.Limits.MaxRetention = maxRetention
		publish := ledgertest.NewClosure("z0")
		publish.Retention = time.Hour
		return c.callLeader(&protocol.Request{Operation: publish, Nonce: nonce}).getLast()
	}
	for _, maxRetention := range []time.Duration{time.Minute, time.Hour} {
		rejected := publishCopy(1, maxRetention)
		ledgertest.ExpectError(t, rejected.Err, protocol.Invalid, "retention")
		ledgertest.ExpectEqual(t, "IsRecorded", true, rejected.IsRecorded)
	}
	accepted, repeated := publishCopy(2, time.Hour), publishCopy(2, time.Minute)
	if accepted.Err != nil || repeated.Err != nil {
		t.Fatalf("the copies have the errors %v and %v, expected none", accepted.Err, repeated.Err)
	}
	ledgertest.ExpectEqual(t, "ID", accepted.Status.ID, repeated.Status.ID)
}
