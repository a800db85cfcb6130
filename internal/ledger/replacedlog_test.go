package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A Host with a full disk asks the leader about the listed payloads only, so an unlisted one would stay for good.
func TestRetainedPayloadsIncludeThoseOfAReplacedLog(t *testing.T) {
	node, publish := newTestCluster(t, Limits{}).waitForLeader(), newPublish("class=robot")
	publish.Digest = message.ComputeDigest(publish.Payload)
	proposals := [][]byte{encodeCBOR(&command{Request: &Request{Operation: publish}})}
	for range 2 {
		machine{node.replica}.PrepareReplacement(proposals, func(monotonic.Time, error) {})
	}
	expectEqual(t, "reference count", 1, node.payloads[publish.Digest])
	expectEqual(t, "listed payloads", []message.Digest{publish.Digest}, node.replica.ListRetainedPayloads())
}
