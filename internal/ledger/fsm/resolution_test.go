package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const remoteZone = "site=s01,class=robot,zone=z0"

// newMultiSiteFixture returns a ledger that knows siteCount sites.
func newMultiSiteFixture(t ledgertest.TestingT, siteCount int) *fixture {
	f := newSizedFixture(t, siteCount, len(ledgertest.AllRobots))
	f.enableLapsing()
	return f
}

func (f *fixture) freezeSite(id message.ID, siteName string, targets, required memberset.Set) {
	answer := protocol.SiteTargets{Site: siteName, RosterVersion: 2, Targets: targets, Required: required}
	f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: []uint64{f.mustFind(id).Number}, Answer: answer}})
}

// describeFeed returns +SEQUENCE for each Publish record and -SEQUENCE for each Expire record.
func (f *fixture) describeFeed(siteName string) (text string) {
	records := f.FindSite(siteName).Feed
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
	two := memberset.Of(ledgertest.Robot0, ledgertest.Robot2)
	for _, test := range []struct {
		publish                 protocol.Publish
		targets, required       memberset.Set
		before, frozen, expired string
	}{
		{protocol.Publish{To: "class=robot,zone=z0"}, two, two, "pending 2/2 [s01] ", "pending 4/4 [] ", "failed 2/2 [s01] expired_unresolved"},
		{protocol.Publish{To: "class=robot,zone=z0"}, nil, nil, "pending 2/2 [s01] ", "complete 2/2 [] ", "failed 2/2 [s01] expired_unresolved"},
		{protocol.Publish{To: "class=robot,zone=z0", Threshold: protocol.Threshold{Count: 1}}, two, two, "complete 1/2 [s01] ", "complete 1/4 [] ", "complete 1/2 [s01] "},
		{protocol.Publish{To: "class=robot,zone=z0", Threshold: protocol.Threshold{Count: 3}}, two, two, "pending 3/2 [s01] ", "pending 3/4 [] ", "failed 3/2 [s01] expired_unresolved"},
		{protocol.Publish{To: "class=robot,zone=z0", Threshold: protocol.Threshold{PartsPerMillion: 510_000}}, two, two, "pending 2/2 [s01] ", "pending 3/4 [] ", "failed 2/2 [s01] expired_unresolved"},
		{protocol.Publish{To: "class=robot,zone=z0", Require: "site=s00"}, two, two, "complete 2/2 [s01] ", "complete 2/2 [] ", "complete 2/2 [s01] "},
		{protocol.Publish{To: remoteZone, Threshold: protocol.Threshold{Count: 3}}, two, two, "pending 3/0 [s01] ", "failed 3/2 [] threshold_too_high", "failed 3/0 [s01] expired_unresolved"},
		{protocol.Publish{To: remoteZone, AllowEmptyRequire: true}, nil, nil, "pending 0/0 [s01] ", "failed 0/0 [] no_targets", "failed 0/0 [s01] expired_unresolved"},
		{protocol.Publish{To: "site=s01", Require: "zone=z0"}, two, nil, "pending 0/0 [s01] ", "failed 0/0 [] no_required_targets", "failed 0/0 [s01] expired_unresolved"},
		{protocol.Publish{To: "site=s01", Require: "zone=z0", AllowEmptyRequire: true}, two, nil, "pending 0/0 [s01] ", "complete 0/0 [] ", "failed 0/0 [s01] expired_unresolved"},
	} {
		f := newMultiSiteFixture(t, 2)
		request := ledgertest.NewPublish(test.publish.To, func(p *protocol.Publish) {
			p.Require, p.Threshold, p.AllowEmptyRequire = test.publish.Require, test.publish.Threshold, test.publish.AllowEmptyRequire
		})
		frozen, expired := f.mustPublish(request), f.mustPublish(request)
		f.mergeFacts("s00", ledgertest.NewFact(expired, receipt.Delivered, 1, ledgertest.AllRobots...))
		f.mergeFacts("s01", ledgertest.NewFact(expired, receipt.Delivered, 1, ledgertest.AllRobots...))
		ledgertest.ExpectEqual(t, "unresolved", test.before, f.describeOutcome(frozen))
		f.freezeSite(frozen, "s01", test.targets, test.required)
		f.freezeSite(frozen, "s01", memberset.Of(ledgertest.Robot3), memberset.Of(ledgertest.Robot3))
		ledgertest.ExpectEqual(t, "frozen", test.frozen, f.describeOutcome(frozen))
		f.advanceTime(time.Minute)
		f.freezeSite(expired, "s01", two, two)
		ledgertest.ExpectEqual(t, "expired", test.expired, f.describeOutcome(expired))
	}
}

func TestEmptyRequireIsRejectedIfNoUnresolvedSiteCanMatch(t *testing.T) {
	request := ledgertest.NewPublish("zone=z0", func(p *protocol.Publish) { p.Require = "site=s00,class=crane" })
	ledgertest.ExpectError(t, newMultiSiteFixture(t, 2).submitRequest(&protocol.Request{Operation: request}).Err, protocol.Invalid, "require")
}

func TestLaterMessagesWaitOnlyInTheUnresolvedSite(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	first := f.mustPublish(ledgertest.NewPublish(remoteZone, func(p *protocol.Publish) { p.Retention = 2 * time.Hour }))
	short := f.mustPublish(ledgertest.NewPublish("class=robot"))
	long := f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = 2 * time.Hour }))
	ledgertest.ExpectEqual(t, "feeds", []string{"", "+2+3"}, []string{f.describeFeed("s01"), f.describeFeed("s02")})
	ledgertest.ExpectEqual(t, "blockers", []message.ID{first}, f.mustGetStatus(long).BlockedBy)
	ledgertest.ExpectEqual(t, "blocker of a peer", &first, f.mustGetPeer(long, "s01-robot-1").BlockedBy)

	f.mustPublish(ledgertest.NewPublish("site=s01", func(p *protocol.Publish) { p.Sender = "s00/other" }))
	ledgertest.ExpectEqual(t, "feed with another sender", "+1", f.describeFeed("s01"))
	next := f.FindSite("s01").GetRoster().CloneNextVersion()
	next.Members[ledgertest.Robot3].Removed = true
	f.stampAndApply(&Command{Roster: next})
	ledgertest.ExpectEqual(t, "removed peer", protocol.ReasonRemoved, f.mustGetPeer(long, "s01-robot-3").Reason)

	f.advanceTime(time.Minute)
	f.advanceTime(time.Hour)
	ledgertest.ExpectEqual(t, "expired peer", protocol.ReasonExpired, f.mustGetPeer(short, "s01-robot-1").Reason)
	f.freezeSite(first, "s01", memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0))
	ledgertest.ExpectEqual(t, "feed after the freeze", "+1+2-2+3", f.describeFeed("s01"))
	f.advanceTime(20 * time.Minute)
	ledgertest.ExpectEqual(t, "feed after the purge", "+1+3", f.describeFeed("s01"))
}

func TestUnresolvedSitePreventsMessageClearance(t *testing.T) {
	for expected, required := range map[protocol.Cause]memberset.Set{"": nil, protocol.CauseWrongSite: memberset.Of(ledgertest.Robot0)} {
		f := newMultiSiteFixture(t, 2)
		f.mustSubmit(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
		id := f.mustPublish(ledgertest.NewPublish("class=robot,zone=z0", func(p *protocol.Publish) { p.Priority, p.Subject = message.Safety, "z0" }))
		f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.AllRobots...))
		clearance, _ := f.readLateClearance(&protocol.ClearanceQuery{ID: id, Zone: "z0"}, 0)
		ledgertest.ExpectEqual(t, "unresolved", "false unresolved_sites", fmt.Sprint(clearance.Clear, " ", clearance.Cause))
		f.freezeSite(id, "s01", required, required)
		clearance, _ = f.readLateClearance(&protocol.ClearanceQuery{ID: id, Zone: "z0"}, 0)
		ledgertest.ExpectEqual(t, "frozen", fmt.Sprint(expected == "", expected), fmt.Sprint(clearance.Clear, clearance.Cause))
	}
}

func TestOnlyLostHistoryEndsAResolution(t *testing.T) {
	for isRecovery, expected := range map[bool]string{false: "pending 1/1 [] +1+2", true: "failed 0/0 [s01] history_lost+2"} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(ledgertest.NewPublish(remoteZone))
		f.mustPublish(ledgertest.NewPublish("site=s01"))
		f.restartLedger(isRecovery)
		f.stampAndApply(&Command{Epoch: 9})
		f.freezeSite(id, "s01", memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0))
		ledgertest.ExpectEqual(t, "outcome and feed", expected, f.describeOutcome(id)+f.describeFeed("s01"))
	}
}

// drawResolutionStep returns a publish that leaves sites unresolved, the answer of a site, or the expiry of any message.
func drawResolutionStep(t *rapid.T, lastSequence uint64) func(*fixture) {
	members := memberset.Of(rapid.SliceOf(rapid.SampledFrom(ledgertest.AllRobots)).Draw(t, "members")...)
	answer := protocol.SiteTargets{Site: rapid.SampledFrom([]string{"s01", "s02"}).Draw(t, "site"), Targets: members, Required: members}
	number := rapid.Uint64Range(0, lastSequence).Draw(t, "number")
	request := &protocol.Request{}
	switch rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0, 1:
		return func(f *fixture) {
			f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: []uint64{number, number + 1}, Answer: answer}})
		}
	case 2:
		request.Operation = &protocol.Expire{ID: message.ID{Sender: ledgertest.TestSender, Serial: message.Serial{Epoch: 7, Sequence: number}}}
	default:
		request.Operation = ledgertest.NewPublish(rapid.SampledFrom([]string{remoteZone, "class=robot,zone=z0"}).Draw(t, "to"))
		request.AsPublish().Retention = time.Duration(rapid.IntRange(1, 60).Draw(t, "minutes")) * time.Minute
		request.AsPublish().Require = rapid.SampledFrom([]string{"", "site=s00"}).Draw(t, "require")
		request.AsPublish().Threshold = rapid.SampledFrom([]protocol.Threshold{{}, {Count: 3}, {PartsPerMillion: 500_000}}).Draw(t, "threshold")
		if rapid.Bool().Draw(t, "has an answer") {
			request.AsPublish().Resolved = []protocol.SiteTargets{answer}
		}
	}
	return func(f *fixture) { f.submitRequest(request) }
}

func TestLateFreezingKeepsOrderAndLeavesOnlyPending(t *testing.T) {
	type observed struct {
		entry   *messages.Entry
		report  func(*messages.Entry) *protocol.Response
		peers   map[peerKey]*protocol.Peer
		outcome protocol.Outcome
	}
	rapid.Check(t, func(t *rapid.T) {
		f, observations := newMultiSiteFixture(t, 3), []*observed{}
		announced, heads := map[string][]uint64{}, map[string]feed.Position{}
		applyAndCheck := func(step func(*fixture)) {
			step(f)
			if int(f.LastNumber) > len(observations) {
				e := f.Entries[len(f.Entries)-1]
				observations = append(observations, &observed{entry: e, report: messages.NewEventReporter(e, false), peers: map[peerKey]*protocol.Peer{}})
			}
			for _, m := range observations {
				if response := m.report(m.entry); response != nil {
					replayEvents(t, m.peers, response.Events)
					if m.outcome == protocol.OutcomePending {
						m.outcome = response.Events.Outcome
					}
				}
				if status := m.entry.SummarizeStatus(nil); status.Outcome != m.outcome || status.Targets.Total != len(m.peers) {
					t.Fatalf("status is %+v after events with outcome %s and %d peers", status, m.outcome, len(m.peers))
				}
			}
			for _, target := range f.Sites {
				for _, record := range target.Feed.GetRecordsAfter(heads[target.Name]) {
					if record.Kind == feed.Publish {
						announced[target.Name] = append(announced[target.Name], record.Header.Sequence)
					}
				}
				heads[target.Name] = target.Feed.Head()
			}
		}
		for range 80 {
			applyAndCheck(drawStep(t, f.LastNumber))
		}
		for range 2 {
			applyAndCheck(func(f *fixture) { f.advanceTime(time.Hour) })
		}
		for _, target := range f.Sites {
			var expected []uint64
			for _, m := range observations {
				if _, isTargeted := m.entry.FindDelivery(target); isTargeted {
					expected = append(expected, m.entry.Header.Sequence)
				}
			}
			if !slices.Equal(expected, announced[target.Name]) || f.describeFeed(target.Name) != "" {
				t.Fatalf("feed for %s had %v and keeps %q, expected %v and nothing", target.Name, announced[target.Name], f.describeFeed(target.Name), expected)
			}
		}
		ledgertest.ExpectEqual(t, "messages, backlogs, weight and payloads", []int{0, 0, 0, 0}, []int{len(f.Entries), len(f.Backlogs), int(f.Recent.Weight), f.payloads.retainedCount})
	})
}

func TestReceiptsCountAfterALossOnlyIfTheFreezeIsProvenToBeCommitted(t *testing.T) {
	for isProven, expected := range map[bool]protocol.Outcome{true: protocol.OutcomeComplete, false: protocol.OutcomeFailed} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(ledgertest.NewPublish(remoteZone))
		f.freezeSite(id, "s01", memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0))
		proveFreezes := func() { f.stampAndApply(&Command{AppliedFreezeCount: 1}) }
		if isProven {
			proveFreezes()
		}
		// A cold start commits the tail, so its leader's commands prove nothing about the earlier history.
		f.restartLedger(false)
		proveFreezes()
		f.stampAndApply(&Command{Epoch: 8})
		f.restartLedger(true)
		f.stampAndApply(&Command{Epoch: 9})
		f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
		ledgertest.ExpectEqual(t, "outcome", expected, f.mustFind(id).GetOutcome(protocol.LevelDelivered))
	}
}
