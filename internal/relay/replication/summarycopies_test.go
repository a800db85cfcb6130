package replication

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/link"
)

func (*copyFixture) ListVoterLinks(string) []*link.Link { return nil }

// stubRegistrar treats each start as proven.
type stubRegistrar struct{ Registrar }

func (stubRegistrar) IsStartProven(memberset.Index, receipt.Incarnation) bool  { return true }
func (stubRegistrar) GetProvenIncarnation(memberset.Index) receipt.Incarnation { return 1 }

// stubConnection discards the messages to a device.
type stubConnection struct{ relay.Connection }

func (stubConnection) Send(link.Class, ...[]byte)           {}
func (stubConnection) Wake(link.Class)                      {}
func (stubConnection) Capabilities() *identity.Capabilities { return &identity.Capabilities{} }
func (stubConnection) Format() message.Format               { return message.FormatV1 }

func TestClaimWaitsUntilANeighborConfirmsASummaryCopy(t *testing.T) {
	pair := newLinkedPair(t)
	replicator, neighbor := pair.nodes[0].replicator, pair.nodes[0].neighbor
	neighbor.summarySites = map[string]bool{"s00": true}
	neighbor.summaryWatermarks, neighbor.unconfirmedCopies = map[wire.FeedKey]wire.Watermark{}, map[wire.FeedKey]wire.SafetySummary{}
	view := replicator.views[0]
	replicator.peers, view.Registrar, view.replicas["s01"] = []*peer{neighbor}, stubRegistrar{}, newReplica(view, "s01")

	claim := receipt.Claim{Sender: "s01/orders", Epoch: 1, First: 1, Last: 1}
	summary := wire.SafetySummary{Key: wire.FeedKey{Site: "s00", Origin: "s01"}, Watermark: wire.Watermark{Epoch: 1, Head: 1}}
	summary.LastSerials.Add(message.ID{Sender: claim.Sender, Serial: claim.End()}, memberset.Of(1))
	view.server.AdoptSummary(pair.now, summary)
	session := view.server.Open(stubConnection{}, 1)
	storetest.Require(t, session.HandleMessage(pair.now, wire.Attach{}.Append(nil)))
	storetest.Require(t, session.HandleMessage(pair.now, wire.Receipt{Incarnation: 1, Claims: []receipt.Claim{claim}}.Append(nil)))
	if len(replicator.reporting) > 0 {
		t.Fatal("the claim was reported before requestAwaitedCopies")
	}

	replicator.requestAwaitedCopies()
	if len(replicator.reporting) > 0 {
		t.Fatal("the claim was reported before the neighbor confirmed its copy")
	}
	pair.runFor(100 * time.Millisecond)
	if pair.nodes[1].replicator.OwnServer().FindSummary("s01") == nil {
		t.Error("the neighbor has no summary of s01")
	}
	replicator.handleSummaryStored(pair.now, neighbor, summary.Key)
	if len(replicator.reporting) == 0 {
		t.Error("the claim was not reported after the confirmation")
	}
}
