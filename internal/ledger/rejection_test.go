package ledger

import (
	"testing"
	"time"
)

func TestCopiesOfAPublishHaveOneResultUnderDifferentLimits(t *testing.T) {
	c := newTestCluster(t, Limits{})
	publishCopy := func(nonce uint64, maxRetention time.Duration) *Response {
		c.waitForLeader().replica.config.Limits.MaxRetention = maxRetention
		publish := newClosure("z0")
		publish.Retention = time.Hour
		return c.callLeader(&Request{Operation: publish, Nonce: nonce}).getLast()
	}
	for _, maxRetention := range []time.Duration{time.Minute, time.Hour} {
		rejected := publishCopy(1, maxRetention)
		expectError(t, rejected.Err, Invalid, "retention")
		expectEqual(t, "IsRecorded", true, rejected.IsRecorded)
	}
	accepted, repeated := publishCopy(2, time.Hour), publishCopy(2, time.Minute)
	if accepted.Err != nil || repeated.Err != nil {
		t.Fatalf("the copies have the errors %v and %v, expected none", accepted.Err, repeated.Err)
	}
	expectEqual(t, "ID", accepted.Status.ID, repeated.Status.ID)
}
