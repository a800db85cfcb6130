package fsm

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// drawStep returns a random change that can be applied to several equal fixtures.
func drawStep(t *rapid.T, lastSequence uint64) func(*fixture) {
	robot := rapid.IntRange(0, 3).Draw(t, "robot")
	name, zone := fmt.Sprintf("s00-robot-%d", robot), rapid.SampledFrom([]string{"z0", "z1"}).Draw(t, "zone")
	duration := time.Duration(rapid.IntRange(1, 12).Draw(t, "minutes")) * time.Minute
	request := &protocol.Request{Nonce: rapid.Uint64Range(0, 200).Draw(t, "nonce")}
	switch rapid.IntRange(0, 17).Draw(t, "kind") {
	case 0, 1, 2:
		fact := drawFact(t, lastSequence, receipt.Delivered, receipt.Applied, receipt.Refused)
		siteName := rapid.SampledFrom([]string{"s00", "s01"}).Draw(t, "site")
		return func(f *fixture) { f.mergeFacts(siteName, fact) }
	case 3:
		return func(f *fixture) { f.advanceTime(duration) }
	case 4:
		request.Operation = ledgertest.NewClosure(zone)
	case 5:
		request.Operation = &protocol.Register{Member: ledgertest.AllRobots[robot], Nonce: request.Nonce, Expected: ledgertest.FirstStart}
	case 6:
		request.Operation = &protocol.SetPositions{Positions: map[string][]string{name: {zone}}, TTL: duration / 12}
	case 7:
		request.Operation = &protocol.Immobilize{Name: name, Reason: "test", Duration: duration}
	case 8:
		request.Operation = &protocol.Remove{Name: name}
	case 9:
		request.Operation = &protocol.Expire{ID: message.ID{Sender: ledgertest.TestSender, Serial: message.Serial{Epoch: 7, Sequence: lastSequence}}}
	case 13, 14, 15, 16, 17:
		return drawResolutionStep(t, lastSequence)
	case 12:
		return func(f *fixture) { f.enableLapsing() }
	default:
		request.Operation = ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = duration })
	}
	return func(f *fixture) { f.submitRequest(request) }
}

func (f *fixture) describeAllMessages() (descriptions []protocol.Response) {
	for _, e := range f.Entries {
		peers, _ := f.ListPeers(&protocol.PeersQuery{ID: e.GetID()})
		clearance, _ := f.readLateClearance(&protocol.ClearanceQuery{ID: e.GetID(), Zone: "z0"}, ledgertime.Upper(f.elapsed))
		descriptions = append(descriptions, protocol.Response{Status: f.GetStatus(e), Peers: peers, Clearance: clearance})
	}
	return descriptions
}

func TestRestoredSnapshotBehavesLikeTheOriginal(t *testing.T) {
	testtier.SkipUnlessLong(t)
	rapid.Check(t, func(t *rapid.T) {
		// restored starts as a follower that lags behind original, or that has another history.
		original, restored := newSizedFixture(t, 3, len(ledgertest.AllRobots)), newSizedFixture(t, 3, len(ledgertest.AllRobots))
		if rapid.Bool().Draw(t, "is upgraded") {
			original, restored = newMultiSiteFixture(t, 3), newMultiSiteFixture(t, 3)
		}
		for _, replicas := range [][]*fixture{{original, restored}, {original}, {restored}} {
			for range rapid.IntRange(0, 30).Draw(t, "steps before") {
				step := drawStep(t, original.LastNumber)
				for _, replica := range replicas {
					step(replica)
				}
			}
		}
		view := original.CaptureSnapshot()
		data := ledgertest.SerializeView(t, view)
		replaced := restored.CaptureEntries()
		for range rapid.IntRange(0, 5).Draw(t, "steps during the job") {
			drawStep(t, restored.LastNumber)(restored)
		}
		decoded, err := restored.decodeSnapshot(data, replaced)
		if err != nil {
			t.Fatal(err)
		}
		restored.TransferPayloads(decoded)
		restored.State, restored.elapsed = decoded.FinishRestore(), original.elapsed
		for range rapid.IntRange(0, 60).Draw(t, "steps after") {
			step := drawStep(t, original.LastNumber)
			step(original)
			step(restored)
		}
		ledgertest.ExpectEqual(t, "earlier view after later commands", data, ledgertest.SerializeView(t, view))
		ledgertest.ExpectEqual(t, "snapshots", ledgertest.SerializeView(t, original.CaptureSnapshot()), ledgertest.SerializeView(t, restored.CaptureSnapshot()))
		ledgertest.ExpectEqual(t, "reads", original.describeAllMessages(), restored.describeAllMessages())
		ledgertest.ExpectEqual(t, "retained bytes", original.GetRetainedBytes(), restored.GetRetainedBytes())
		ledgertest.ExpectEqual(t, "weight", original.Recent.Weight, restored.Recent.Weight)
		ledgertest.ExpectEqual(t, "retained payloads", original.payloads.retainedCount, restored.payloads.retainedCount)
		for i, target := range original.Sites {
			ledgertest.ExpectEqual(t, "feed", target.Feed.GetRecordsAfter(0), restored.Sites[i].Feed.GetRecordsAfter(0))
		}
	})
}

func TestRestoreSharesUnchangedMessagesWithTheReplacedState(t *testing.T) {
	leader, follower := newFixture(t), newFixture(t)
	var changed message.ID
	for range 2 {
		changed, _ = leader.mustPublish(ledgertest.NewPublish("class=robot")), follower.mustPublish(ledgertest.NewPublish("class=robot"))
	}
	leader.mustSubmit(&protocol.Request{Operation: &protocol.Expire{ID: changed}})
	follower.stampAndApply(&Command{})
	decoded, err := follower.decodeSnapshot(ledgertest.SerializeView(t, leader.CaptureSnapshot()), follower.CaptureEntries())
	if err != nil {
		t.Fatal(err)
	}
	ledgertest.ExpectEqual(t, "unchanged message is shared", true, decoded.Entries[0].Entry == follower.Entries[0])
	ledgertest.ExpectEqual(t, "changed message is shared", false, decoded.Entries[1].Entry == follower.Entries[1])
}

// peerKey identifies a target in the fleet.
type peerKey struct {
	site  string
	index memberset.Index
}

// replayEvents applies events to peers and fails on a transition that is not out of pending.
func replayEvents(t ledgertest.TestingT, peers map[peerKey]*protocol.Peer, events *protocol.Events) {
	for _, inSite := range events.Sites {
		for index := range inSite.Targets.All() {
			peers[peerKey{inSite.Site, index}] = &protocol.Peer{Site: inSite.Site, Index: index, Required: inSite.Required.Contains(index)}
		}
		settle := func(members memberset.Set, state protocol.PeerState, reason protocol.Reason) {
			for index := range members.All() {
				peer := peers[peerKey{inSite.Site, index}]
				ledgertest.ExpectEqual(t, "state before a transition", protocol.PeerPending, peer.State)
				peer.State, peer.Reason = state, reason
			}
		}
		settle(inSite.Delivered, protocol.PeerDelivered, protocol.ReasonNone)
		for _, refusal := range inSite.Refusals {
			settle(refusal.Members, protocol.PeerRefused, refusal.Reason)
		}
		for index := range inSite.Applied.All() {
			peers[peerKey{inSite.Site, index}].Applied = true
		}
		for index := range inSite.LateReceipt.All() {
			peers[peerKey{inSite.Site, index}].LateReceipt = true
		}
	}
}

func TestEventsAddUpToThePeerList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		e := f.mustFind(f.mustPublish(ledgertest.NewPublish("class=robot")))
		skipsApplied := rapid.Bool().Draw(t, "skips applied")
		report, peers := messages.NewEventReporter(e, skipsApplied), map[peerKey]*protocol.Peer{}
		for range 40 {
			drawStep(t, 2)(f)
			if e.IsPurged() {
				return
			}
			if rapid.Bool().Draw(t, "is coalesced") {
				continue
			}
			if response := report(e); response != nil {
				replayEvents(t, peers, response.Events)
			}
			list, _ := f.ListPeers(&protocol.PeersQuery{ID: e.GetID()})
			for _, peer := range list.Peers {
				peer.Name = ""
				if skipsApplied {
					peer.Applied = peers[peerKey{peer.Site, peer.Index}].Applied
				}
				ledgertest.ExpectEqual(t, "peer", peer, *peers[peerKey{peer.Site, peer.Index}])
			}
		}
	})
}
