package fsm

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// NewFact returns a cumulative fact through id, made with incarnation.
// leaseRecordCount records of the robots' first starts begin the own feed of a fixture.
const leaseRecordCount = 4

// payloadCounter is an observer that counts references to payloads.
type payloadCounter struct {
	retainedCount int
	// receiptEvents counts each distinct audit event of a receipt or an outcome, unless it is nil.
	receiptEvents map[string]int
	// observeEvent may be nil.
	observeEvent func(*audit.Event)
}

func (c *payloadCounter) RetainPayload(*feed.Header, []byte) { c.retainedCount++ }
func (c *payloadCounter) ReleasePayload(*feed.Header)        { c.retainedCount-- }
func (*payloadCounter) HandleFeedChange(string)              {}
func (*payloadCounter) HandleMessageChange(*messages.Entry)  {}
func (*payloadCounter) HasWatches(message.Sender) bool       { return false }
func (*payloadCounter) IsWatched(message.ID, bool) bool      { return false }
func (*payloadCounter) HandleRosterChange()                  {}

func (*payloadCounter) ShareRoster(decoded *roster.Roster) *roster.Roster { return decoded }

func (c *payloadCounter) HandleAuditEvent(event *audit.Event) {
	if c.observeEvent != nil {
		c.observeEvent(event)
	}
	if c.receiptEvents == nil || event.Kind != audit.KindReceipt && event.Kind != audit.KindOutcome {
		return
	}
	if event.Kind == audit.KindOutcome {
		c.receiptEvents[fmt.Sprintln(event.Message, event.State, event.Time)]++
	}
	for member := range event.Members.All() {
		c.receiptEvents[fmt.Sprintln(event.Message, event.Site, member, event.State, event.Detail, event.Time)]++
	}
}

// fixture drives the state machine of site s00 without consensus. Its positions do not lapse until enableLapsing.
type fixture struct {
	*State
	t        ledgertest.TestingT
	payloads payloadCounter
	pages    ledgertest.MemoryPages
	limits   protocol.Limits
	elapsed  time.Duration
}

func newFixture(t ledgertest.TestingT) *fixture {
	return newSizedFixture(t, 2, len(ledgertest.AllRobots))
}

func newSizedFixture(t ledgertest.TestingT, siteCount, robotCount int) *fixture {
	f := &fixture{t: t, pages: ledgertest.MemoryPages{}, limits: protocol.Limits{}.WithDefaults()}
	f.State = NewState(f.getStateConfig())
	for i := range siteCount {
		genesis := ledgertest.NewTestRoster(fmt.Sprintf("s%02d", i), robotCount)
		if genesis.Site == f.SiteName {
			genesis.Settings = roster.Settings{RobotClasses: []string{"robot"}, PositionsNeverLapse: true}
			f.installRoster(genesis)
			f.DeclareInitialPositions()
		}
		f.stampAndApply(&Command{Roster: genesis})
	}
	f.stampAndApply(&Command{Epoch: 7})
	for _, robot := range ledgertest.AllRobots {
		// The epoch has no history's prefix, so a registration would not give FirstStart.
		f.applyLockEvent(robot, keylock.Event{Kind: keylock.RegisterFirst, Start: ledgertest.FirstStart}, 0)
		f.Members.States[robot].Nonce = 1
		f.mustSubmit(&protocol.Request{Operation: &protocol.Register{Member: robot, Nonce: 1}})
	}
	return f
}

func (f *fixture) setLapsing(isEnabled bool) {
	f.t.Helper()
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{Settings: *f.GetSettings(), PositionsNeverLapse: new(!isEnabled)}})
}

func (f *fixture) takeTicket() ticket.Ticket { return f.IssueTicket(ledgertime.Upper(f.elapsed)) }

// enableLapsing gives each position the default ttl from now on.
func (f *fixture) enableLapsing() {
	f.t.Helper()
	f.stampAndApply(&Command{})
	next := f.Own.GetRoster().CloneNextVersion()
	next.Settings.PositionsNeverLapse = false
	f.installRoster(next)
	f.SwitchLapsing()
}

func (f *fixture) getStateConfig() Config {
	return Config{SiteName: "s00", Observer: &f.payloads, Pages: f.pages, CacheBytes: int(f.limits.MessageCacheBytes)}
}

// decodeSnapshot decodes a snapshot that refers only to pages of f.
func (f *fixture) decodeSnapshot(data []byte, replaced *messages.View) (*RestoredState, error) {
	return RestoreState(bytes.NewReader(data), f.getStateConfig(), f.pages, replaced)
}

// stampAndApply stamps c and applies it after a round trip through its encoding.
func (f *fixture) stampAndApply(c *Command) Result {
	f.t.Helper()
	c.Stamp = ledgertime.Stamp{ClockID: 1, Lower: ledgertime.Lower(f.elapsed), Upper: ledgertime.Upper(f.elapsed), Wall: ledgertime.Wall(f.elapsed + time.Hour), LastNumber: f.LastNumber}
	c.AppliedMark = f.Commits.GetMarkToDate()
	decoded, err := protocol.DecodeCBOR[Command](protocol.EncodeCBOR(c))
	if err != nil {
		f.t.Fatalf("decode command: %v", err)
	}
	if _, isBenchmark := f.t.(*testing.B); isBenchmark {
		return f.ApplyCommand(decoded)
	}
	outcome, violation := f.ApplyCheckedCommand(decoded)
	if violation != nil {
		f.t.Fatalf("invariant: %v", violation)
	}
	return outcome
}

// submitRequest gives a new ticket to a request that needs one and has none.
func (f *fixture) submitRequest(request *protocol.Request) Result {
	f.t.Helper()
	prepared, err := protocol.PrepareRequest(request, f.SiteName, &f.limits)
	if err != nil {
		return Result{Err: err}
	}
	if prepared.RequiresTicket() && prepared.Ticket.IsZero() {
		prepared.Ticket = f.takeTicket()
	}
	c := &Command{Request: prepared}
	if request.AsPublish() != nil {
		c.Capacity = f.ComputeCapacity(&f.limits, request.AsPublish().Priority)
	} else if getNonceClass(request.Operation) == ZoneChanges {
		c.Capacity = f.ComputeCapacity(&f.limits, message.Safety)
	}
	return f.stampAndApply(c)
}

func (f *fixture) mustSubmit(request *protocol.Request) Result {
	f.t.Helper()
	outcome := f.submitRequest(request)
	if outcome.Err != nil {
		f.t.Fatalf("request failed: %v", outcome.Err)
	}
	return outcome
}

func (f *fixture) mustPublish(request *protocol.Publish) message.ID {
	f.t.Helper()
	return f.mustSubmit(&protocol.Request{Operation: request}).Entry.GetID()
}

// mergeFacts narrows and applies facts as a leader does.
func (f *fixture) mergeFacts(siteName string, facts ...receipt.Fact) {
	batch := messages.SiteFacts{Site: siteName}
	for _, reduced := range f.ReduceFacts(f.FindSite(siteName), slices.Clone(facts)) {
		batch.Data = reduced.Append(batch.Data)
	}
	f.stampAndApply(&Command{Facts: []messages.SiteFacts{batch}})
}

// advanceTime starts pending retentions, lets duration pass and commits the time.
func (f *fixture) advanceTime(duration time.Duration) {
	f.stampAndApply(&Command{})
	f.elapsed += duration
	f.stampAndApply(&Command{PurgeBefore: ledgertime.Lower(f.elapsed - f.limits.History)})
}

func (f *fixture) mustFind(id message.ID) *messages.Entry {
	f.t.Helper()
	e, err := f.FindEntry(id)
	if err != nil {
		f.t.Fatalf("find message: %v", err)
	}
	return e
}

func (f *fixture) mustGetStatus(id message.ID) *protocol.Status { return f.GetStatus(f.mustFind(id)) }

func (f *fixture) mustGetPeer(id message.ID, name string) protocol.Peer {
	f.t.Helper()
	list, err := f.ListPeers(&protocol.PeersQuery{ID: id})
	if err != nil {
		f.t.Fatalf("list peers: %v", err)
	}
	for _, peer := range list.Peers {
		if peer.Name == name {
			return peer
		}
	}
	f.t.Fatalf("%s is not a target of %s", name, id)
	return protocol.Peer{}
}

func (f *fixture) setPosition(name string, zones ...string) {
	f.t.Helper()
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{name: zones}}})
}
