package ledger

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// drawStep returns a random change that can be applied to several equal fixtures.
func drawStep(t *rapid.T, lastSequence uint64) func(*fixture) {
	robot := rapid.IntRange(0, 3).Draw(t, "robot")
	name, zone := fmt.Sprintf("s00-robot-%d", robot), rapid.SampledFrom([]string{"z0", "z1"}).Draw(t, "zone")
	duration := time.Duration(rapid.IntRange(1, 12).Draw(t, "minutes")) * time.Minute
	request := &Request{Nonce: rapid.Uint64Range(0, 200).Draw(t, "nonce")}
	switch rapid.IntRange(0, 17).Draw(t, "kind") {
	case 0, 1, 2:
		fact := drawFact(t, lastSequence, receipt.Delivered, receipt.Applied, receipt.Refused)
		siteName := rapid.SampledFrom([]string{"s00", "s01"}).Draw(t, "site")
		return func(f *fixture) { f.mergeFacts(siteName, fact) }
	case 3:
		return func(f *fixture) { f.advanceTime(duration) }
	case 4:
		request.Operation = newClosure(zone)
	case 5:
		request.Operation = &Register{Member: allRobots[robot], Nonce: request.Nonce, Expected: firstStart}
	case 6:
		request.Operation = &SetPositions{Positions: map[string][]string{name: {zone}}, TTL: duration / 12}
	case 7:
		request.Operation = &Immobilize{Name: name, Reason: "test", Duration: duration}
	case 8:
		request.Operation = &Remove{Name: name}
	case 9:
		request.Operation = &Expire{ID: message.ID{Sender: testSender, Serial: message.Serial{Epoch: 7, Sequence: lastSequence}}}
	case 13, 14, 15, 16, 17:
		return drawResolutionStep(t, lastSequence)
	case 12:
		return func(f *fixture) { f.enableLapsing() }
	default:
		request.Operation = newPublish("class=robot", func(p *Publish) { p.Retention = duration })
	}
	return func(f *fixture) { f.submitRequest(request) }
}

func (f *fixture) describeAllMessages() (descriptions []Response) {
	for _, e := range f.entries {
		peers, _ := f.listPeers(&PeersQuery{ID: e.getID()})
		clearance, _ := f.readLateClearance(&ClearanceQuery{ID: e.getID(), Zone: "z0"}, upperTime(f.elapsed))
		descriptions = append(descriptions, Response{Status: f.getStatus(e), Peers: peers, Clearance: clearance})
	}
	return descriptions
}

func TestRestoredSnapshotBehavesLikeTheOriginal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// restored starts as a follower that lags behind original, or that has another history.
		original, restored := newSizedFixture(t, 3, len(allRobots)), newSizedFixture(t, 3, len(allRobots))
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
		view := original.captureSnapshot()
		data := serializeView(t, view)
		replaced := restored.captureEntries()
		for range rapid.IntRange(0, 5).Draw(t, "steps during the job") {
			drawStep(t, restored.LastNumber)(restored)
		}
		decoded, err := restored.decodeSnapshot(data, replaced)
		if err != nil {
			t.Fatal(err)
		}
		restored.transferPayloads(decoded.restoredMessages)
		restored.state, restored.elapsed = decoded.finishRestore(), original.elapsed
		for range rapid.IntRange(0, 60).Draw(t, "steps after") {
			step := drawStep(t, original.LastNumber)
			step(original)
			step(restored)
		}
		expectEqual(t, "earlier view after later commands", data, serializeView(t, view))
		expectEqual(t, "snapshots", serializeView(t, original.captureSnapshot()), serializeView(t, restored.captureSnapshot()))
		expectEqual(t, "reads", original.describeAllMessages(), restored.describeAllMessages())
		expectEqual(t, "retained bytes", original.getRetainedBytes(), restored.getRetainedBytes())
		expectEqual(t, "weight", original.recent.weight, restored.recent.weight)
		expectEqual(t, "retained payloads", original.payloads.retainedCount, restored.payloads.retainedCount)
		for i, target := range original.sites {
			expectEqual(t, "feed", target.feed.GetRecordsAfter(0), restored.sites[i].feed.GetRecordsAfter(0))
		}
	})
}

func TestRestoreSharesUnchangedMessagesWithTheReplacedState(t *testing.T) {
	leader, follower := newFixture(t), newFixture(t)
	var changed message.ID
	for range 2 {
		changed, _ = leader.mustPublish(newPublish("class=robot")), follower.mustPublish(newPublish("class=robot"))
	}
	leader.mustSubmit(&Request{Operation: &Expire{ID: changed}})
	follower.stampAndApply(&command{})
	decoded, err := follower.decodeSnapshot(serializeView(t, leader.captureSnapshot()), follower.captureEntries())
	if err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "unchanged message is shared", true, decoded.entries[0].entry == follower.entries[0])
	expectEqual(t, "changed message is shared", false, decoded.entries[1].entry == follower.entries[1])
}

// peerKey identifies a target in the fleet.
type peerKey struct {
	site  string
	index memberset.Index
}

// replayEvents applies events to peers and fails on a transition that is not out of pending.
func replayEvents(t testingT, peers map[peerKey]*Peer, events *Events) {
	for _, inSite := range events.Sites {
		for index := range inSite.Targets.All() {
			peers[peerKey{inSite.Site, index}] = &Peer{Site: inSite.Site, Index: index, Required: inSite.Required.Contains(index)}
		}
		settle := func(members memberset.Set, state PeerState, reason Reason) {
			for index := range members.All() {
				peer := peers[peerKey{inSite.Site, index}]
				expectEqual(t, "state before a transition", PeerPending, peer.State)
				peer.State, peer.Reason = state, reason
			}
		}
		settle(inSite.Delivered, PeerDelivered, ReasonNone)
		for _, refusal := range inSite.Refusals {
			settle(refusal.Members, PeerRefused, refusal.Reason)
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
		e := f.mustFind(f.mustPublish(newPublish("class=robot")))
		skipsApplied := rapid.Bool().Draw(t, "skips applied")
		report, peers := newEventReporter(e, skipsApplied), map[peerKey]*Peer{}
		for range 40 {
			drawStep(t, 2)(f)
			if e.isPurged() {
				return
			}
			if rapid.Bool().Draw(t, "is coalesced") {
				continue
			}
			if response := report(e); response != nil {
				replayEvents(t, peers, response.Events)
			}
			list, _ := f.listPeers(&PeersQuery{ID: e.getID()})
			for _, peer := range list.Peers {
				peer.Name = ""
				if skipsApplied {
					peer.Applied = peers[peerKey{peer.Site, peer.Index}].Applied
				}
				expectEqual(t, "peer", peer, *peers[peerKey{peer.Site, peer.Index}])
			}
		}
	})
}
