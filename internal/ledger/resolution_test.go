package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const remoteZone = "site=s01,class=robot,zone=z0"

// newMultiSiteFixture returns a ledger that knows siteCount sites.
func newMultiSiteFixture(t testingT, siteCount int) *fixture {
	f := newSizedFixture(t, siteCount, len(allRobots))
	f.enableLapsing()
	return f
}

func (f *fixture) freezeSite(id message.ID, siteName string, targets, required memberset.Set) {
	answer := SiteTargets{Site: siteName, RosterVersion: 2, Targets: targets, Required: required}
	f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.mustFind(id).number}, Answer: answer}})
}

// describeFeed returns +SEQUENCE for each Publish record and -SEQUENCE for each Expire record.
func (f *fixture) describeFeed(siteName string) (text string) {
	records := f.findSite(siteName).feed
	for _, record := range records.GetRecordsAfter(0) {
		switch record.Kind {
		case feed.Publish:
			text += fmt.Sprint("+", record.Header.Sequence)
		case feed.Expire:
			text += fmt.Sprint("-", records.FindRecord(record.Reference).Header.Sequence)
		}
	}
	return text
}

func (f *fixture) describeOutcome(id message.ID) string {
	status := f.mustGetStatus(id)
	return fmt.Sprintf("%s %d/%d %v %s", status.Outcome, status.ThresholdCount, status.Required.Total, status.Unresolved.Names, status.Cause)
}

func TestOutcomeWithAnUnresolvedSite(t *testing.T) {
	two := memberset.Of(robot0, robot2)
	for _, test := range []struct {
		publish                 Publish
		targets, required       memberset.Set
		before, frozen, expired string
	}{
		{Publish{To: "class=robot,zone=z0"}, two, two, "pending 2/2 [s01] ", "pending 4/4 [] ", "failed 2/2 [s01] expired_unresolved"},
		{Publish{To: "class=robot,zone=z0"}, nil, nil, "pending 2/2 [s01] ", "complete 2/2 [] ", "failed 2/2 [s01] expired_unresolved"},
		{Publish{To: "class=robot,zone=z0", Threshold: Threshold{Count: 1}}, two, two, "complete 1/2 [s01] ", "complete 1/4 [] ", "complete 1/2 [s01] "},
		{Publish{To: "class=robot,zone=z0", Threshold: Threshold{Count: 3}}, two, two, "pending 3/2 [s01] ", "pending 3/4 [] ", "failed 3/2 [s01] expired_unresolved"},
		{Publish{To: "class=robot,zone=z0", Threshold: Threshold{PartsPerMillion: 510_000}}, two, two, "pending 2/2 [s01] ", "pending 3/4 [] ", "failed 2/2 [s01] expired_unresolved"},
		{Publish{To: "class=robot,zone=z0", Require: "site=s00"}, two, two, "complete 2/2 [s01] ", "complete 2/2 [] ", "complete 2/2 [s01] "},
		{Publish{To: remoteZone, Threshold: Threshold{Count: 3}}, two, two, "pending 3/0 [s01] ", "failed 3/2 [] threshold_too_high", "failed 3/0 [s01] expired_unresolved"},
		{Publish{To: remoteZone, AllowEmptyRequire: true}, nil, nil, "pending 0/0 [s01] ", "failed 0/0 [] no_targets", "failed 0/0 [s01] expired_unresolved"},
		{Publish{To: "site=s01", Require: "zone=z0"}, two, nil, "pending 0/0 [s01] ", "failed 0/0 [] no_required_targets", "failed 0/0 [s01] expired_unresolved"},
		{Publish{To: "site=s01", Require: "zone=z0", AllowEmptyRequire: true}, two, nil, "pending 0/0 [s01] ", "complete 0/0 [] ", "failed 0/0 [s01] expired_unresolved"},
	} {
		f := newMultiSiteFixture(t, 2)
		request := newPublish(test.publish.To, func(p *Publish) {
			p.Require, p.Threshold, p.AllowEmptyRequire = test.publish.Require, test.publish.Threshold, test.publish.AllowEmptyRequire
		})
		frozen, expired := f.mustPublish(request), f.mustPublish(request)
		f.mergeFacts("s00", newFact(expired, receipt.Delivered, 1, allRobots...))
		f.mergeFacts("s01", newFact(expired, receipt.Delivered, 1, allRobots...))
		expectEqual(t, "unresolved", test.before, f.describeOutcome(frozen))
		f.freezeSite(frozen, "s01", test.targets, test.required)
		f.freezeSite(frozen, "s01", memberset.Of(robot3), memberset.Of(robot3))
		expectEqual(t, "frozen", test.frozen, f.describeOutcome(frozen))
		f.advanceTime(time.Minute)
		f.freezeSite(expired, "s01", two, two)
		expectEqual(t, "expired", test.expired, f.describeOutcome(expired))
	}
}

func TestEmptyRequireIsRejectedIfNoUnresolvedSiteCanMatch(t *testing.T) {
	request := newPublish("zone=z0", func(p *Publish) { p.Require = "site=s00,class=crane" })
	expectError(t, newMultiSiteFixture(t, 2).submitRequest(&Request{Operation: request}).err, Invalid, "require")
}

func TestLaterMessagesWaitOnlyInTheUnresolvedSite(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	first := f.mustPublish(newPublish(remoteZone, func(p *Publish) { p.Retention = 2 * time.Hour }))
	short := f.mustPublish(newPublish("class=robot"))
	long := f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Retention = 2 * time.Hour }))
	expectEqual(t, "feeds", []string{"", "+2+3"}, []string{f.describeFeed("s01"), f.describeFeed("s02")})
	expectEqual(t, "blockers", []message.ID{first}, f.mustGetStatus(long).BlockedBy)
	expectEqual(t, "blocker of a peer", &first, f.mustGetPeer(long, "s01-robot-1").BlockedBy)

	f.mustPublish(newPublish("site=s01", func(p *Publish) { p.Sender = "s00/other" }))
	expectEqual(t, "feed with another sender", "+1", f.describeFeed("s01"))
	next := f.findSite("s01").getRoster().CloneNextVersion()
	next.Members[robot3].Removed = true
	f.stampAndApply(&command{Roster: next})
	expectEqual(t, "removed peer", ReasonRemoved, f.mustGetPeer(long, "s01-robot-3").Reason)

	f.advanceTime(time.Minute)
	f.advanceTime(time.Hour)
	expectEqual(t, "expired peer", ReasonExpired, f.mustGetPeer(short, "s01-robot-1").Reason)
	f.freezeSite(first, "s01", memberset.Of(robot0), memberset.Of(robot0))
	expectEqual(t, "feed after the freeze", "+1+2-2+3", f.describeFeed("s01"))
	f.advanceTime(20 * time.Minute)
	expectEqual(t, "feed after the purge", "+1+3", f.describeFeed("s01"))
}

func TestUnresolvedSitePreventsMessageClearance(t *testing.T) {
	for expected, required := range map[Cause]memberset.Set{"": nil, CauseWrongSite: memberset.Of(robot0)} {
		f := newMultiSiteFixture(t, 2)
		f.mustSubmit(newReport("feed", getInitialPositions()))
		id := f.mustPublish(newPublish("class=robot,zone=z0", func(p *Publish) { p.Priority, p.Subject = message.Safety, "z0" }))
		f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, allRobots...))
		clearance, _ := f.readLateClearance(&ClearanceQuery{ID: id, Zone: "z0"}, 0)
		expectEqual(t, "unresolved", "false unresolved_sites", fmt.Sprint(clearance.Clear, " ", clearance.Cause))
		f.freezeSite(id, "s01", required, required)
		clearance, _ = f.readLateClearance(&ClearanceQuery{ID: id, Zone: "z0"}, 0)
		expectEqual(t, "frozen", fmt.Sprint(expected == "", expected), fmt.Sprint(clearance.Clear, clearance.Cause))
	}
}

func TestOnlyLostHistoryEndsAResolution(t *testing.T) {
	for isRecovery, expected := range map[bool]string{false: "pending 1/1 [] +1+2", true: "failed 0/0 [s01] history_lost+2"} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(newPublish(remoteZone))
		f.mustPublish(newPublish("site=s01"))
		f.restartLedger(isRecovery)
		f.stampAndApply(&command{Epoch: 9})
		f.freezeSite(id, "s01", memberset.Of(robot0), memberset.Of(robot0))
		expectEqual(t, "outcome and feed", expected, f.describeOutcome(id)+f.describeFeed("s01"))
	}
}

// drawResolutionStep returns a publish that leaves sites unresolved, the answer of a site, or the expiry of any message.
func drawResolutionStep(t *rapid.T, lastSequence uint64) func(*fixture) {
	members := memberset.Of(rapid.SliceOf(rapid.SampledFrom(allRobots)).Draw(t, "members")...)
	answer := SiteTargets{Site: rapid.SampledFrom([]string{"s01", "s02"}).Draw(t, "site"), Targets: members, Required: members}
	number := rapid.Uint64Range(0, lastSequence).Draw(t, "number")
	request := &Request{}
	switch rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0, 1:
		return func(f *fixture) {
			f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{number, number + 1}, Answer: answer}})
		}
	case 2:
		request.Operation = &Expire{ID: message.ID{Sender: testSender, Serial: message.Serial{Epoch: 7, Sequence: number}}}
	default:
		request.Operation = newPublish(rapid.SampledFrom([]string{remoteZone, "class=robot,zone=z0"}).Draw(t, "to"))
		request.AsPublish().Retention = time.Duration(rapid.IntRange(1, 60).Draw(t, "minutes")) * time.Minute
		request.AsPublish().Require = rapid.SampledFrom([]string{"", "site=s00"}).Draw(t, "require")
		request.AsPublish().Threshold = rapid.SampledFrom([]Threshold{{}, {Count: 3}, {PartsPerMillion: 500_000}}).Draw(t, "threshold")
		if rapid.Bool().Draw(t, "has an answer") {
			request.AsPublish().Resolved = []SiteTargets{answer}
		}
	}
	return func(f *fixture) { f.submitRequest(request) }
}

func TestLateFreezingKeepsOrderAndLeavesOnlyPending(t *testing.T) {
	type observed struct {
		entry   *entry
		report  func(*entry) *Response
		peers   map[peerKey]*Peer
		outcome Outcome
	}
	rapid.Check(t, func(t *rapid.T) {
		f, messages := newMultiSiteFixture(t, 3), []*observed{}
		announced, heads := map[string][]uint64{}, map[string]feed.Position{}
		applyAndCheck := func(step func(*fixture)) {
			step(f)
			if int(f.LastNumber) > len(messages) {
				e := f.entries[len(f.entries)-1]
				messages = append(messages, &observed{entry: e, report: newEventReporter(e, false), peers: map[peerKey]*Peer{}})
			}
			for _, m := range messages {
				if response := m.report(m.entry); response != nil {
					replayEvents(t, m.peers, response.Events)
					if m.outcome == OutcomePending {
						m.outcome = response.Events.Outcome
					}
				}
				if status := m.entry.summarizeStatus(nil); status.Outcome != m.outcome || status.Targets.Total != len(m.peers) {
					t.Fatalf("status is %+v after events with outcome %s and %d peers", status, m.outcome, len(m.peers))
				}
			}
			for _, target := range f.sites {
				for _, record := range target.feed.GetRecordsAfter(heads[target.name]) {
					if record.Kind == feed.Publish {
						announced[target.name] = append(announced[target.name], record.Header.Sequence)
					}
				}
				heads[target.name] = target.feed.Head()
			}
		}
		for range 80 {
			applyAndCheck(drawStep(t, f.LastNumber))
		}
		for range 2 {
			applyAndCheck(func(f *fixture) { f.advanceTime(time.Hour) })
		}
		for _, target := range f.sites {
			var expected []uint64
			for _, m := range messages {
				if _, isTargeted := m.entry.findDelivery(target); isTargeted {
					expected = append(expected, m.entry.header.Sequence)
				}
			}
			if !slices.Equal(expected, announced[target.name]) || f.describeFeed(target.name) != "" {
				t.Fatalf("feed for %s had %v and keeps %q, expected %v and nothing", target.name, announced[target.name], f.describeFeed(target.name), expected)
			}
		}
		expectEqual(t, "messages, backlogs, weight and payloads", []int{0, 0, 0, 0}, []int{len(f.entries), len(f.backlogs), int(f.recent.weight), f.payloads.retainedCount})
	})
}

func TestReceiptsCountAfterALossOnlyIfTheFreezeIsProvenToBeCommitted(t *testing.T) {
	for isProven, expected := range map[bool]Outcome{true: OutcomeComplete, false: OutcomeFailed} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(newPublish(remoteZone))
		f.freezeSite(id, "s01", memberset.Of(robot0), memberset.Of(robot0))
		proveFreezes := func() { f.stampAndApply(&command{AppliedFreezeCount: 1}) }
		if isProven {
			proveFreezes()
		}
		// A cold start commits the tail, so its leader's commands prove nothing about the earlier history.
		f.restartLedger(false)
		proveFreezes()
		f.stampAndApply(&command{Epoch: 8})
		f.restartLedger(true)
		f.stampAndApply(&command{Epoch: 9})
		f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, robot0))
		expectEqual(t, "outcome", expected, f.mustFind(id).getOutcome(LevelDelivered))
	}
}
