package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A Host with a full disk asks the leader about the listed payloads only, so an unlisted one would stay for good.
func TestRetainedPayloadsIncludeThoseOfAReplacedLog(t *testing.T) {
	node, publish := newTestCluster(t, protocol.Limits{}).waitForLeader(), ledgertest.NewPublish("class=robot")
	publish.Digest = message.ComputeDigest(publish.Payload)
	proposals := [][]byte{protocol.EncodeCBOR(&fsm.Command{Request: &protocol.Request{Operation: publish}})}
	for range 2 {
		machine{node.replica}.PrepareReplacement(proposals, func(monotonic.Time, error) {})
	}
	ledgertest.ExpectEqual(t, "reference count", 1, node.payloads[publish.Digest])
	ledgertest.ExpectEqual(t, "listed payloads", []message.Digest{publish.Digest}, node.replica.ListRetainedPayloads())
}
