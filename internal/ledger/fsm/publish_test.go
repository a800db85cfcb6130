package fsm

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestPublishWritesOneHeaderToTheFeedOfEachTargetSite(t *testing.T) {
	f := newFixture(t)
	id := f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Require, p.Attributes = "site=s01", []message.Attribute{{Key: "k"}} }))
	local, remote := f.FindSite("s00").Feed.FindRecord(leaseRecordCount+1), f.FindSite("s01").Feed.FindRecord(1)
	if local.Header != remote.Header || local.Kind != feed.Publish {
		t.Fatalf("records %+v and %+v do not share a header", local, remote)
	}
	ledgertest.ExpectEqual(t, "ID", message.ID{Sender: ledgertest.TestSender, Serial: message.Serial{Epoch: 7, Sequence: 1}}, id)
	ledgertest.ExpectEqual(t, "format", message.FormatV2, local.Header.MinFormat)
	ledgertest.ExpectEqual(t, "sets", []memberset.Set{memberset.Of(ledgertest.AllRobots...), nil, memberset.Of(ledgertest.AllRobots...)},
		[]memberset.Set{local.Targets, local.Required, remote.Required})
	status := f.mustGetStatus(id)
	ledgertest.ExpectEqual(t, "counts", []protocol.Counts{{Total: 8, Pending: 8}, {Total: 4, Pending: 4}}, []protocol.Counts{status.Targets, status.Required})
}

func TestRejectedPublishConsumesNoSequence(t *testing.T) {
	for _, test := range []struct {
		parameter string
		code      protocol.Code
		change    func(*protocol.Publish)
	}{
		{"to", protocol.Invalid, func(p *protocol.Publish) { p.To = " " }},
		{"to", protocol.Invalid, func(p *protocol.Publish) { p.To = "site=s00,class=drone" }},
		{"to", protocol.Invalid, func(p *protocol.Publish) { p.To = "class in (" }},
		{"require", protocol.Invalid, func(p *protocol.Publish) { p.To, p.Require = "site=s00,class=robot", "class=scanner" }},
		{"threshold", protocol.Invalid, func(p *protocol.Publish) { p.To, p.Threshold.Count = "site=s00,class=robot", 5 }},
		{"sender", protocol.Invalid, func(p *protocol.Publish) { p.Sender = "s01/closures" }},
		{"retention", protocol.Invalid, func(p *protocol.Publish) { p.Retention = 1000 * 24 * time.Hour }},
		{"subject", protocol.Invalid, func(p *protocol.Publish) { p.Subject = strings.Repeat("x", 128) }},
		{"Content-Type", protocol.Invalid, func(p *protocol.Publish) { p.ContentType = "text/plain\r\nX: y" }},
		{"if_latest", protocol.Invalid, func(p *protocol.Publish) { p.IfLatest = protocol.IfLatestNone }},
		{"if_latest", protocol.PreconditionFailed, func(p *protocol.Publish) { p.Subject, p.IfLatest = "z0", "s00~closures~7~1" }},
		{"body", protocol.Invalid, func(p *protocol.Publish) { p.Digest[0]++ }},
		{"body", protocol.TooLarge, func(p *protocol.Publish) { p.Size = 64<<20 + 1 }},
	} {
		f := newFixture(t)
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("class=robot", test.change)}).Err, test.code, test.parameter)
		ledgertest.ExpectEqual(t, "sequence", 1, f.mustPublish(ledgertest.NewPublish("class=robot")).Serial.Sequence)
		ledgertest.ExpectEqual(t, "retained payloads", 1, f.payloads.retainedCount)
	}
}

func TestIdempotencyKeyReplaysOnlyTheSameRequest(t *testing.T) {
	f := newFixture(t)
	withKey := func(p *protocol.Publish) {
		p.IdempotencyKey, p.Subject, p.IfLatest = "key", "z0", protocol.IfLatestNone
	}
	first := f.mustPublish(ledgertest.NewPublish("class=robot", withKey))
	f.limits.MaxMessageCount = 1
	replay := f.mustSubmit(&protocol.Request{Operation: ledgertest.NewPublish("class=robot", withKey)})
	if !replay.IsReplay || replay.Entry.GetID() != first {
		t.Fatalf("replay returned %+v, expected %s", replay, first)
	}
	otherPayload := func(p *protocol.Publish) {
		p.Payload, p.Digest = []byte("PAYLOAD"), message.ComputeDigest([]byte("PAYLOAD"))
	}
	for _, request := range []*protocol.Publish{ledgertest.NewPublish("class=scanner", withKey), ledgertest.NewPublish("class=robot", withKey, otherPayload)} {
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: request}).Err, protocol.Invalid, "Idempotency-Key")
	}
}

func TestReissuedRequestTakesEffectOnce(t *testing.T) {
	f := newFixture(t)
	move := &protocol.Request{Nonce: 1, Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}}}}
	publish := &protocol.Request{Nonce: 2, Operation: ledgertest.NewPublish("class=robot")}
	rejected := &protocol.Request{Nonce: 3, Operation: ledgertest.NewPublish("site=s00,zone=empty")}
	for range 2 {
		f.mustSubmit(move)
		ledgertest.ExpectEqual(t, "sequence", 1, f.mustSubmit(publish).Entry.GetSerial().Sequence)
		ledgertest.ExpectError(t, f.submitRequest(rejected).Err, protocol.Invalid, "to")
		if f.Members.States[ledgertest.Robot0].Zones[0] == "z1" {
			f.setPosition("s00-robot-0", "empty")
		}
	}
	f.mustSubmit(move)
	ledgertest.ExpectEqual(t, "zones", []string{"empty"}, f.Members.States[ledgertest.Robot0].Zones)
}

func TestIfLatestRejectsADelayedReopen(t *testing.T) {
	f := newFixture(t)
	after := func(latest string) *protocol.Publish {
		return ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Subject, p.IfLatest = "z0", latest })
	}
	first := f.mustPublish(after(protocol.IfLatestNone))
	second := f.mustPublish(after(first.String()))
	ledgertest.ExpectEqual(t, "superseded", true, f.mustGetStatus(first).Superseded)
	f.advanceTime(time.Minute)
	f.advanceTime(time.Hour)
	for _, stale := range []string{first.String(), protocol.IfLatestNone} {
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: after(stale)}).Err, protocol.PreconditionFailed, "if_latest")
	}
	f.mustPublish(after(second.String()))
}

// newVerifiedPublish targets the robots of both sites, and has the answer of s01.
func newVerifiedPublish() *protocol.Publish {
	robots := memberset.Of(ledgertest.AllRobots...)
	return ledgertest.NewPublish("class=robot", func(p *protocol.Publish) {
		p.AddAnswer(protocol.SiteTargets{Site: "s01", RosterVersion: 1, Targets: robots, Required: robots, SiteCount: 2})
	})
}

func TestCapacityKeepsAReserveForSafety(t *testing.T) {
	for name, limits := range map[string]protocol.Limits{"bytes": {MaxRetainedBytes: 70}, "messages": {MaxMessageCount: 10}, "memory": {MaxMessageMemoryBytes: 6200}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.limits = limits.WithDefaults()
			for range 9 {
				f.mustPublish(newVerifiedPublish())
			}
			ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: newVerifiedPublish()}).Err, protocol.NoCapacity, "retention")
			f.mustPublish(ledgertest.NewClosure("z0"))
			ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Err, protocol.NoCapacity, "retention")
			f.advanceTime(time.Minute)
			f.advanceTime(time.Hour)
			f.mustPublish(ledgertest.NewPublish("class=robot"))
		})
	}
}

// A stored command has its limit in units of getWeight, and must have the same result on replay.
func TestStoredPublishIsRefusedAtTheSameWeight(t *testing.T) {
	f := newFixture(t)
	publish := func() *protocol.Error {
		limit := messages.Capacity{RetainedBytes: 1 << 30, Weight: 3 * (950 + 2*170), MessageCount: 100, SenderCount: 100}
		return f.stampAndApply(&Command{Request: &protocol.Request{Operation: ledgertest.NewPublish("class=robot")}, Capacity: limit}).Err
	}
	for range 3 {
		ledgertest.ExpectEqual(t, "error below the limit", nil, publish())
	}
	ledgertest.ExpectError(t, publish(), protocol.NoCapacity, "retention")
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
		ledgertest.ExpectEqual(t, test.to+" "+test.require, test.expected, f.ListSitesToResolve(&protocol.Publish{To: test.to, Require: test.require}))
	}
	request := ledgertest.NewPublish("class=robot,zone=z0")
	request.Resolved = []protocol.SiteTargets{{Site: "s01", RosterVersion: 9, Targets: memberset.Of(ledgertest.Robot3), Required: memberset.Of(ledgertest.Robot3)}}
	status := f.mustGetStatus(f.mustPublish(request))
	ledgertest.ExpectEqual(t, "targets and version", []int{3, 9}, []int{status.Targets.Total, int(status.Sites[1].RosterVersion)})
}

func TestStatusNamesThePatchInFrontOfAClosure(t *testing.T) {
	f := newFixture(t)
	patch := f.mustPublish(ledgertest.NewPublish("name=s00-robot-0", func(p *protocol.Publish) { p.Priority = message.Bulk }))
	closure := f.mustPublish(ledgertest.NewClosure("z0"))
	ledgertest.ExpectEqual(t, "status", []message.ID{patch}, f.mustGetStatus(closure).BlockedBy)
	ledgertest.ExpectEqual(t, "target of both", &patch, f.mustGetPeer(closure, "s00-robot-0").BlockedBy)
	ledgertest.ExpectEqual(t, "target of one", nil, f.mustGetPeer(closure, "s00-robot-2").BlockedBy)
	f.mergeFacts("s00", ledgertest.NewFact(patch, receipt.Delivered, 1, ledgertest.Robot0))
	ledgertest.ExpectEqual(t, "status after delivery", nil, f.mustGetStatus(closure).BlockedBy)
}

func TestListsArePagedAndFiltered(t *testing.T) {
	f := newFixture(t)
	first := f.mustPublish(ledgertest.NewPublish("name=s01-robot-0"))
	wide := f.mustPublish(ledgertest.NewPublish("class=robot"))
	f.mustPublish(ledgertest.NewPublish("class=scanner", func(p *protocol.Publish) { p.Sender = "s00/other" }))
	f.mergeFacts("s01", ledgertest.NewFact(wide, receipt.Delivered, 0, ledgertest.Robot0))
	listNumbers := func(query protocol.ListQuery) (numbers []uint64) {
		for query.Limit = 1; ; {
			page, _ := f.ListMessages(&query)
			for _, status := range page.Messages {
				numbers = append(numbers, status.Number)
			}
			query.Before = page.Next
			if page.Next == 0 {
				return numbers
			}
		}
	}
	ledgertest.ExpectEqual(t, "all", []uint64{3, 2, 1}, listNumbers(protocol.ListQuery{}))
	ledgertest.ExpectEqual(t, "sender", []uint64{2, 1}, listNumbers(protocol.ListQuery{Sender: first.Sender}))
	ledgertest.ExpectEqual(t, "peer", []uint64{2}, listNumbers(protocol.ListQuery{Peer: "s01-robot-1"}))
	ledgertest.ExpectEqual(t, "outcome", []uint64{1}, listNumbers(protocol.ListQuery{Outcome: new(protocol.OutcomeComplete)}))

	for limit := 1; limit < 9; limit++ {
		var names []string
		for query := (protocol.PeersQuery{ID: wide, State: new(protocol.PeerPending), Limit: limit}); ; {
			page, _ := f.ListPeers(&query)
			for _, peer := range page.Peers {
				names = append(names, strings.Replace(peer.Name, "-robot", "", 1))
			}
			query.After = page.Next
			if page.Next == "" {
				break
			}
		}
		ledgertest.ExpectEqual(t, "pending peers", []string{"s00-0", "s00-1", "s00-2", "s00-3", "s01-1", "s01-2", "s01-3"}, names)
	}
}
