package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestPublishWritesOneHeaderToTheFeedOfEachTargetSite(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Require, p.Attributes = "site=s01", []message.Attribute{{Key: "k"}} }))
	local, remote := f.findSite("s00").feed.FindRecord(leaseRecordCount+1), f.findSite("s01").feed.FindRecord(1)
	if local.Header != remote.Header || local.Kind != feed.Publish {
		t.Fatalf("records %+v and %+v do not share a header", local, remote)
	}
	expectEqual(t, "ID", message.ID{Sender: testSender, Serial: message.Serial{Epoch: 7, Sequence: 1}}, id)
	expectEqual(t, "format", message.FormatV2, local.Header.MinFormat)
	expectEqual(t, "sets", []memberset.Set{memberset.Of(allRobots...), nil, memberset.Of(allRobots...)},
		[]memberset.Set{local.Targets, local.Required, remote.Required})
	status := f.mustGetStatus(id)
	expectEqual(t, "counts", []Counts{{Total: 8, Pending: 8}, {Total: 4, Pending: 4}}, []Counts{status.Targets, status.Required})
}

func TestRejectedPublishConsumesNoSequence(t *testing.T) {
	for _, test := range []struct {
		parameter string
		code      Code
		change    func(*Publish)
	}{
		{"to", Invalid, func(p *Publish) { p.To = " " }},
		{"to", Invalid, func(p *Publish) { p.To = "site=s00,class=drone" }},
		{"to", Invalid, func(p *Publish) { p.To = "class in (" }},
		{"require", Invalid, func(p *Publish) { p.To, p.Require = "site=s00,class=robot", "class=scanner" }},
		{"threshold", Invalid, func(p *Publish) { p.To, p.Threshold.Count = "site=s00,class=robot", 5 }},
		{"sender", Invalid, func(p *Publish) { p.Sender = "s01/closures" }},
		{"retention", Invalid, func(p *Publish) { p.Retention = 1000 * 24 * time.Hour }},
		{"subject", Invalid, func(p *Publish) { p.Subject = strings.Repeat("x", 128) }},
		{"Content-Type", Invalid, func(p *Publish) { p.ContentType = "text/plain\r\nX: y" }},
		{"if_latest", Invalid, func(p *Publish) { p.IfLatest = IfLatestNone }},
		{"if_latest", PreconditionFailed, func(p *Publish) { p.Subject, p.IfLatest = "z0", "s00~closures~7~1" }},
		{"body", Invalid, func(p *Publish) { p.Digest[0]++ }},
		{"body", TooLarge, func(p *Publish) { p.Size = 64<<20 + 1 }},
	} {
		f := newFixture(t)
		expectError(t, f.submitRequest(&Request{Operation: newPublish("class=robot", test.change)}).err, test.code, test.parameter)
		expectEqual(t, "sequence", 1, f.mustPublish(newPublish("class=robot")).Serial.Sequence)
		expectEqual(t, "retained payloads", 1, f.payloads.retainedCount)
	}
}

func TestIdempotencyKeyReplaysOnlyTheSameRequest(t *testing.T) {
	f := newFixture(t)
	withKey := func(p *Publish) { p.IdempotencyKey, p.Subject, p.IfLatest = "key", "z0", IfLatestNone }
	first := f.mustPublish(newPublish("class=robot", withKey))
	f.limits.MaxMessageCount = 1
	replay := f.mustSubmit(&Request{Operation: newPublish("class=robot", withKey)})
	if !replay.isReplay || replay.entry.getID() != first {
		t.Fatalf("replay returned %+v, expected %s", replay, first)
	}
	otherPayload := func(p *Publish) { p.Payload, p.Digest = []byte("PAYLOAD"), message.ComputeDigest([]byte("PAYLOAD")) }
	for _, request := range []*Publish{newPublish("class=scanner", withKey), newPublish("class=robot", withKey, otherPayload)} {
		expectError(t, f.submitRequest(&Request{Operation: request}).err, Invalid, "Idempotency-Key")
	}
}

func TestReissuedRequestTakesEffectOnce(t *testing.T) {
	f := newFixture(t)
	move := &Request{Nonce: 1, Operation: &SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}}}}
	publish := &Request{Nonce: 2, Operation: newPublish("class=robot")}
	rejected := &Request{Nonce: 3, Operation: newPublish("site=s00,zone=empty")}
	for range 2 {
		f.mustSubmit(move)
		expectEqual(t, "sequence", 1, f.mustSubmit(publish).entry.getSerial().Sequence)
		expectError(t, f.submitRequest(rejected).err, Invalid, "to")
		if f.members.states[robot0].Zones[0] == "z1" {
			f.setPosition("s00-robot-0", "empty")
		}
	}
	f.mustSubmit(move)
	expectEqual(t, "zones", []string{"empty"}, f.members.states[robot0].Zones)
}

func TestIfLatestRejectsADelayedReopen(t *testing.T) {
	f := newFixture(t)
	after := func(latest string) *Publish {
		return newPublish("class=robot", func(p *Publish) { p.Subject, p.IfLatest = "z0", latest })
	}
	first := f.mustPublish(after(IfLatestNone))
	second := f.mustPublish(after(first.String()))
	expectEqual(t, "superseded", true, f.mustGetStatus(first).Superseded)
	f.advanceTime(time.Minute)
	f.advanceTime(time.Hour)
	for _, stale := range []string{first.String(), IfLatestNone} {
		expectError(t, f.submitRequest(&Request{Operation: after(stale)}).err, PreconditionFailed, "if_latest")
	}
	f.mustPublish(after(second.String()))
}

// newVerifiedPublish targets the robots of both sites, and has the answer of s01.
func newVerifiedPublish() *Publish {
	robots := memberset.Of(allRobots...)
	return newPublish("class=robot", func(p *Publish) {
		p.AddAnswer(SiteTargets{Site: "s01", RosterVersion: 1, Targets: robots, Required: robots, SiteCount: 2})
	})
}

func TestCapacityKeepsAReserveForSafety(t *testing.T) {
	for name, limits := range map[string]Limits{"bytes": {MaxRetainedBytes: 70}, "messages": {MaxMessageCount: 10}, "memory": {MaxMessageMemoryBytes: 6200}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.limits = limits.WithDefaults()
			for range 9 {
				f.mustPublish(newVerifiedPublish())
			}
			expectError(t, f.submitRequest(&Request{Operation: newVerifiedPublish()}).err, NoCapacity, "retention")
			f.mustPublish(newClosure("z0"))
			expectError(t, f.submitRequest(&Request{Operation: newClosure("z0")}).err, NoCapacity, "retention")
			f.advanceTime(time.Minute)
			f.advanceTime(time.Hour)
			f.mustPublish(newPublish("class=robot"))
		})
	}
}

// A stored command has its limit in units of getWeight, and must have the same result on replay.
func TestStoredPublishIsRefusedAtTheSameWeight(t *testing.T) {
	f := newFixture(t)
	publish := func() *Error {
		limit := capacity{RetainedBytes: 1 << 30, Weight: 3 * (950 + 2*170), MessageCount: 100, SenderCount: 100}
		return f.stampAndApply(&command{Request: &Request{Operation: newPublish("class=robot")}, Capacity: limit}).err
	}
	for range 3 {
		expectEqual(t, "error below the limit", nil, publish())
	}
	expectError(t, publish(), NoCapacity, "retention")
}

func TestOnlySitesThatMayHaveTargetsAreResolved(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		to, require string
		expected    []string
	}{
		{"class=robot", "", []string{"s01"}},
		{"site=s00,zone=z0", "", nil},
		{"name=s00-robot-0,zone=z0", "", nil},
		{"class=robot", "site=s00,zone=z0", []string{"s01"}},
		{"zone=z0", "", []string{"s01"}},
		{"class=robot", "zone!=z0", []string{"s01"}},
	} {
		expectEqual(t, test.to+" "+test.require, test.expected, f.listSitesToResolve(&Publish{To: test.to, Require: test.require}))
	}
	request := newPublish("class=robot,zone=z0")
	request.Resolved = []SiteTargets{{Site: "s01", RosterVersion: 9, Targets: memberset.Of(robot3), Required: memberset.Of(robot3)}}
	status := f.mustGetStatus(f.mustPublish(request))
	expectEqual(t, "targets and version", []int{3, 9}, []int{status.Targets.Total, int(status.Sites[1].RosterVersion)})
}

func TestResolveSeesAcknowledgedPositions(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: &SetPositions{Positions: map[string][]string{"s00-robot-1": {"z0"}}}})
	expectEqual(t, "targets",
		&SiteTargets{Site: "s00", RosterVersion: charter.FirstNumber.BaseRosterVersion(), Targets: memberset.Of(scanner, robot0, robot1, robot2), Required: memberset.Of(scanner), SiteCount: 2, RequiredKeySum: 1},
		c.mustCall(&Request{Operation: &Resolve{To: "zone=z0", Require: "class=scanner"}}).Resolved)
}

func TestEnumNamesMatchTheHTTPAPI(t *testing.T) {
	outcome, _ := ParseOutcome("failed")
	state, _ := ParsePeerState("delivered")
	level, _ := ParseLevel("applied")
	expectEqual(t, "parsed", []bool{true, true, true}, []bool{outcome == OutcomeFailed, state == PeerDelivered, level == LevelApplied})
	expectEqual(t, "formatted", "complete refused expired unreachable", fmt.Sprint(OutcomeComplete, PeerRefused, ReasonExpired, Unreachable))
	if _, err := ParseLevel("read"); err == nil || !strings.Contains(err.Error(), `level "read"`) {
		t.Errorf("error is %v, expected one that names the parameter and the value", err)
	}
}

func TestThresholdRoundsUp(t *testing.T) {
	for text, expected := range map[string]int64{"all": 31, "100%": 31, "95%": 30, "0.0001%": 1, "50.5%": 16, "7": 7} {
		threshold, err := ParseThreshold(text)
		if err != nil {
			t.Fatal(err)
		}
		expectEqual(t, text, expected, threshold.computeCount(31))
	}
	for _, text := range []string{"", "0", "0%", "100.01%", "-1", "1.5", "95 %", "1e2%", "99999999999"} {
		if _, err := ParseThreshold(text); err == nil {
			t.Errorf("threshold %q was accepted", text)
		}
	}
}

func TestStatusNamesThePatchInFrontOfAClosure(t *testing.T) {
	f := newFixture(t)
	patch := f.mustPublish(newPublish("name=s00-robot-0", func(p *Publish) { p.Priority = message.Bulk }))
	closure := f.mustPublish(newClosure("z0"))
	expectEqual(t, "status", []message.ID{patch}, f.mustGetStatus(closure).BlockedBy)
	expectEqual(t, "target of both", &patch, f.mustGetPeer(closure, "s00-robot-0").BlockedBy)
	expectEqual(t, "target of one", nil, f.mustGetPeer(closure, "s00-robot-2").BlockedBy)
	f.mergeFacts("s00", newFact(patch, receipt.Delivered, 1, robot0))
	expectEqual(t, "status after delivery", nil, f.mustGetStatus(closure).BlockedBy)
}

func TestListsArePagedAndFiltered(t *testing.T) {
	f := newFixture(t)
	first := f.mustPublish(newPublish("name=s01-robot-0"))
	wide := f.mustPublish(newPublish("class=robot"))
	f.mustPublish(newPublish("class=scanner", func(p *Publish) { p.Sender = "s00/other" }))
	f.mergeFacts("s01", newFact(wide, receipt.Delivered, 0, robot0))
	listNumbers := func(query ListQuery) (numbers []uint64) {
		for query.Limit = 1; ; {
			page, _ := f.listMessages(&query)
			for _, status := range page.Messages {
				numbers = append(numbers, status.Number)
			}
			query.Before = page.Next
			if page.Next == 0 {
				return numbers
			}
		}
	}
	expectEqual(t, "all", []uint64{3, 2, 1}, listNumbers(ListQuery{}))
	expectEqual(t, "sender", []uint64{2, 1}, listNumbers(ListQuery{Sender: first.Sender}))
	expectEqual(t, "peer", []uint64{2}, listNumbers(ListQuery{Peer: "s01-robot-1"}))
	expectEqual(t, "outcome", []uint64{1}, listNumbers(ListQuery{Outcome: new(OutcomeComplete)}))

	for limit := 1; limit < 9; limit++ {
		var names []string
		for query := (PeersQuery{ID: wide, State: new(PeerPending), Limit: limit}); ; {
			page, _ := f.listPeers(&query)
			for _, peer := range page.Peers {
				names = append(names, strings.Replace(peer.Name, "-robot", "", 1))
			}
			query.After = page.Next
			if page.Next == "" {
				break
			}
		}
		expectEqual(t, "pending peers", []string{"s00-0", "s00-1", "s00-2", "s00-3", "s01-1", "s01-2", "s01-3"}, names)
	}
}
