package ledger

import (
	"bytes"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
)

// Indexes in a test roster. Robots with an even number start in z0 and the others in z1.
const (
	scanner memberset.Index = iota + 3
	robot0
	robot1
	robot2
	robot3
)

const testSender message.Sender = "s00/closures"

var allRobots = []memberset.Index{robot0, robot1, robot2, robot3}

// newTestRoster returns three gateways that vote, a scanner in z0, and robots.
func newTestRoster(siteName string, robotCount int) *roster.Roster {
	r := &roster.Roster{Site: siteName, Version: 1, Zones: []string{"z0", "z1", "empty"}}
	for i := range 3 {
		r.Members = append(r.Members, roster.Member{
			Name: fmt.Sprintf("%s-gateway-%d", siteName, i), Class: "gateway", Role: identity.Gateway, Address: netip.MustParseAddrPort("127.0.0.1:1"),
		})
		r.Voters = append(r.Voters, roster.Voter{Site: siteName, Index: memberset.Index(i)})
	}
	r.Members = append(r.Members, roster.Member{Name: siteName + "-scanner", Class: "scanner", InitialZones: []string{"z0"}})
	for i := range robotCount {
		r.Members = append(r.Members, roster.Member{Name: fmt.Sprintf("%s-robot-%d", siteName, i), Class: "robot", InitialZones: r.Zones[i%2 : i%2+1]})
	}
	return r
}

// allLapsed describes a clearance in which no position is valid.
const allLapsed = "positions_stale robot-0:positions_stale robot-1:positions_stale robot-2:positions_stale robot-3:positions_stale"

func getInitialPositions() map[string][]string {
	return map[string][]string{"s00-robot-0": {"z0"}, "s00-robot-1": {"z1"}, "s00-robot-2": {"z0"}, "s00-robot-3": {"z1"}}
}

func newPublish(to string, options ...func(*Publish)) *Publish {
	payload := []byte("payload")
	request := &Publish{
		Sender: testSender, To: to, Priority: message.Normal, Retention: time.Minute,
		Payload: payload, Size: uint32(len(payload)), Digest: message.ComputeDigest(payload),
	}
	for _, option := range options {
		option(request)
	}
	return request
}

func newClosure(zone string) *Publish {
	return newPublish("site=s00,class=robot", func(p *Publish) {
		p.Priority, p.Subject, p.Require, p.AllowEmptyRequire = message.Safety, zone, "zone="+zone, true
	})
}

// newFact returns a cumulative fact through id, made with incarnation.
// leaseRecordCount records of the robots' first starts begin the own feed of a fixture.
const leaseRecordCount = 4

// firstStart and secondStart are the first incarnations of a member in the first history.
const firstStart, secondStart receipt.Incarnation = 1<<20 + 1, 1<<20 + 2

// newFact takes an incarnation below firstStart, other than 0, for the number of a start in the first history.
func newFact(id message.ID, outcome receipt.Outcome, incarnation receipt.Incarnation, members ...memberset.Index) receipt.Fact {
	fact := receipt.Fact{
		Claim:   receipt.Claim{Sender: id.Sender, Epoch: id.Serial.Epoch, First: 1, Last: id.Serial.Sequence, Outcome: outcome},
		Members: memberset.Of(members...),
	}
	if incarnation != 0 && incarnation < firstStart {
		incarnation += firstStart - 1
	}
	for range fact.Members.Len() {
		fact.Incarnations = append(fact.Incarnations, incarnation)
	}
	return fact
}

// payloadCounter is an observer that counts references to payloads.
type payloadCounter struct {
	retainedCount int
	// receiptEvents counts each distinct audit event of a receipt, unless it is nil.
	receiptEvents map[string]int
}

func (c *payloadCounter) retainPayload(*feed.Header, []byte) { c.retainedCount++ }
func (c *payloadCounter) releasePayload(*feed.Header)        { c.retainedCount-- }
func (*payloadCounter) handleFeedChange(string)              {}
func (*payloadCounter) handleMessageChange(*entry)           {}
func (*payloadCounter) hasWatches(message.Sender) bool       { return false }
func (*payloadCounter) isWatched(message.ID, bool) bool      { return false }
func (*payloadCounter) handleRosterChange()                  {}

func (*payloadCounter) shareRoster(decoded *roster.Roster) *roster.Roster { return decoded }

func (c *payloadCounter) handleAuditEvent(event *audit.Event) {
	if c.receiptEvents == nil || event.Kind != audit.KindReceipt {
		return
	}
	for member := range event.Members.All() {
		c.receiptEvents[fmt.Sprintln(event.Message, event.Site, member, event.State, event.Detail, event.Time)]++
	}
}

// testingT is the part of testing.TB that rapid.T has too.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture drives the state machine of site s00 without consensus. Its positions do not lapse until enableLapsing.
type fixture struct {
	*state
	t        testingT
	payloads payloadCounter
	pages    memoryPages
	limits   Limits
	elapsed  time.Duration
}

func newFixture(t testingT) *fixture { return newSizedFixture(t, 2, len(allRobots)) }

func newSizedFixture(t testingT, siteCount, robotCount int) *fixture {
	f := &fixture{t: t, pages: memoryPages{}, limits: Limits{}.WithDefaults()}
	f.state = newState(f.getStateConfig())
	for i := range siteCount {
		genesis := newTestRoster(fmt.Sprintf("s%02d", i), robotCount)
		if genesis.Site == f.siteName {
			genesis.Settings = roster.Settings{RobotClasses: []string{"robot"}, PositionsNeverLapse: true}
			f.installRoster(genesis)
			f.declareInitialPositions()
		}
		f.stampAndApply(&command{Roster: genesis})
	}
	f.stampAndApply(&command{Epoch: 7})
	for _, robot := range allRobots {
		// The epoch has no history's prefix, so a registration would not give firstStart.
		f.applyLockEvent(robot, keylock.Event{Kind: keylock.RegisterFirst, Start: firstStart}, 0)
		f.members.states[robot].Nonce = 1
		f.mustSubmit(&Request{Operation: &Register{Member: robot, Nonce: 1}})
	}
	return f
}

func (f *fixture) setLapsing(isEnabled bool) {
	f.t.Helper()
	f.mustSubmit(&Request{Operation: &SetSettings{Settings: *f.getSettings(), PositionsNeverLapse: new(!isEnabled)}})
}

func (f *fixture) takeTicket() ticket.Ticket { return f.issueTicket(upperTime(f.elapsed)) }

// enableLapsing gives each position the default ttl from now on.
func (f *fixture) enableLapsing() {
	f.t.Helper()
	f.stampAndApply(&command{})
	next := f.own.getRoster().CloneNextVersion()
	next.Settings.PositionsNeverLapse = false
	f.installRoster(next)
	f.switchLapsing()
}

func (f *fixture) getStateConfig() stateConfig {
	return stateConfig{siteName: "s00", observer: &f.payloads, pages: f.pages, cacheBytes: int(f.limits.MessageCacheBytes)}
}

// decodeSnapshot decodes a snapshot that refers only to pages of f.
func (f *fixture) decodeSnapshot(data []byte, replaced *messageView) (*restoredState, error) {
	return restoreState(bytes.NewReader(data), f.getStateConfig(), f.pages, replaced)
}

// memoryPages implements paging.Store and pageReader.
type memoryPages map[paging.ID][]byte

func (p memoryPages) PutPage(data []byte) paging.ID {
	id := pagestore.ComputeID(data)
	p[id] = bytes.Clone(data)
	return id
}

func (p memoryPages) ReadPage(id paging.ID, buffer []byte) ([]byte, error) {
	if !p.HasPage(id) {
		return nil, pagestore.ErrUnknownPage
	}
	return append(buffer[:0], p[id]...), nil
}

func (p memoryPages) GetPage(id paging.ID) ([]byte, error) { return p.ReadPage(id, nil) }
func (p memoryPages) HasPage(id paging.ID) bool            { return p[id] != nil }
func (memoryPages) PrefetchPage(paging.ID)                 {}

// stampAndApply stamps c and applies it after a round trip through its encoding.
func (f *fixture) stampAndApply(c *command) result {
	f.t.Helper()
	c.Stamp = stamp{ClockID: 1, Lower: lowerTime(f.elapsed), Upper: upperTime(f.elapsed), Wall: wallTime(f.elapsed + time.Hour), LastNumber: f.LastNumber}
	decoded, err := decodeCBOR[command](encodeCBOR(c))
	if err != nil {
		f.t.Fatalf("decode command: %v", err)
	}
	return f.applyCommand(decoded)
}

// submitRequest gives a new ticket to a request that needs one and has none.
func (f *fixture) submitRequest(request *Request) result {
	f.t.Helper()
	prepared, err := prepareRequest(request, f.siteName, &f.limits)
	if err != nil {
		return result{err: err}
	}
	if prepared.RequiresTicket() && prepared.Ticket.IsZero() {
		prepared.Ticket = f.takeTicket()
	}
	c := &command{Request: prepared}
	if request.AsPublish() != nil {
		c.Capacity = f.computeCapacity(&f.limits, request.AsPublish().Priority)
	}
	return f.stampAndApply(c)
}

func (f *fixture) mustSubmit(request *Request) result {
	f.t.Helper()
	outcome := f.submitRequest(request)
	if outcome.err != nil {
		f.t.Fatalf("request failed: %v", outcome.err)
	}
	return outcome
}

func (f *fixture) mustPublish(request *Publish) message.ID {
	f.t.Helper()
	return f.mustSubmit(&Request{Operation: request}).entry.getID()
}

// mergeFacts narrows and applies facts as a leader does.
func (f *fixture) mergeFacts(siteName string, facts ...receipt.Fact) {
	batch := siteFacts{Site: siteName}
	for _, reduced := range f.reduceFacts(f.findSite(siteName), slices.Clone(facts)) {
		batch.Data = reduced.Append(batch.Data)
	}
	f.stampAndApply(&command{Facts: []siteFacts{batch}})
}

// advanceTime starts pending retentions, lets duration pass and commits the time.
func (f *fixture) advanceTime(duration time.Duration) {
	f.stampAndApply(&command{})
	f.elapsed += duration
	f.stampAndApply(&command{PurgeBefore: lowerTime(f.elapsed - f.limits.History)})
}

func (f *fixture) mustFind(id message.ID) *entry {
	f.t.Helper()
	e, err := f.findEntry(id)
	if err != nil {
		f.t.Fatalf("find message: %v", err)
	}
	return e
}

func (f *fixture) mustGetStatus(id message.ID) *Status { return f.getStatus(f.mustFind(id)) }

func (f *fixture) mustGetPeer(id message.ID, name string) Peer {
	f.t.Helper()
	list, err := f.listPeers(&PeersQuery{ID: id})
	if err != nil {
		f.t.Fatalf("list peers: %v", err)
	}
	for _, peer := range list.Peers {
		if peer.Name == name {
			return peer
		}
	}
	f.t.Fatalf("%s is not a target of %s", name, id)
	return Peer{}
}

func (f *fixture) setPosition(name string, zones ...string) {
	f.t.Helper()
	f.mustSubmit(&Request{Operation: &SetPositions{Positions: map[string][]string{name: zones}}})
}

func serializeView(t testingT, view interface{ writeSnapshot(io.Writer) error }) []byte {
	t.Helper()
	var buffer bytes.Buffer
	if err := view.writeSnapshot(&buffer); err != nil {
		t.Fatalf("write snapshot: %v", err)
	}
	return buffer.Bytes()
}

func expectEqual[T any](t testingT, what string, expected, actual T) {
	t.Helper()
	options := cmp.Options{cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.AddrPort{}, Counts{}, Threshold{}, Time{}, ticket.Ticket{}), cmp.AllowUnexported(feed.Description{}, Clearance{}, SiteTargets{}, transferCheck{})}
	if difference := cmp.Diff(expected, actual, options); difference != "" {
		t.Fatalf("%s (-expected +actual):\n%s", what, difference)
	}
}

func expectError(t testing.TB, err *Error, code Code, parameter string) {
	t.Helper()
	if err == nil || err.Code != code || err.Parameter != parameter {
		t.Fatalf("error is %#v, expected code %s for parameter %q", err, code, parameter)
	}
}
