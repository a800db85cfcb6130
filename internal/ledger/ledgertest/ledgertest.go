package ledgertest

import (
	"bytes"
	"fmt"
	"io"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
)

// DescribeClearance returns "clear", or the causes in the form "cause robot-0:cause".
func DescribeClearance(clearance *protocol.Clearance) string {
	parts := []string{string(clearance.Cause)}
	if clearance.Clear {
		parts = append(parts, "clear")
	}
	for _, robot := range clearance.Blocking {
		parts = append(parts, strings.TrimPrefix(robot.Name, "s00-")+":"+string(robot.Cause))
	}
	return strings.TrimSpace(strings.Join(parts, " "))
}

// Indexes in a test roster. Robots with an even number start in z0 and the others in z1.
const (
	Scanner memberset.Index = iota + 3
	Robot0
	Robot1
	Robot2
	Robot3
)

// TestSender is the sender of NewPublish.
const TestSender message.Sender = "s00/closures"

// AllRobots has the robots of a test roster with four.
var AllRobots = []memberset.Index{Robot0, Robot1, Robot2, Robot3}

// NewTestRoster returns three gateways that vote, a scanner in z0, and robots.
func NewTestRoster(siteName string, robotCount int) *roster.Roster {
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

// AllLapsed describes a clearance in which no position is valid.
const AllLapsed = "positions_stale robot-0:positions_stale robot-1:positions_stale robot-2:positions_stale robot-3:positions_stale"

// GetInitialPositions returns the zones with which the robots of site s00 start.
func GetInitialPositions() map[string][]string {
	return map[string][]string{"s00-robot-0": {"z0"}, "s00-robot-1": {"z1"}, "s00-robot-2": {"z0"}, "s00-robot-3": {"z1"}}
}

// NewPublish returns a normal publish of TestSender with a retention of one minute, after options have changed it.
func NewPublish(to string, options ...func(*protocol.Publish)) *protocol.Publish {
	payload := []byte("payload")
	request := &protocol.Publish{
		Sender: TestSender, To: to, Priority: message.Normal, Retention: time.Minute,
		Payload: payload, Size: uint32(len(payload)), Digest: message.ComputeDigest(payload),
	}
	for _, option := range options {
		option(request)
	}
	return request
}

// NewClosure returns a safety publish to the robots of s00, which requires those in zone.
func NewClosure(zone string) *protocol.Publish {
	return NewPublish("site=s00,class=robot", func(p *protocol.Publish) {
		p.Priority, p.Subject, p.Require, p.AllowEmptyRequire = message.Safety, zone, "zone="+zone, true
	})
}

// The first incarnations of a member in the first history.
const (
	FirstStart receipt.Incarnation = 1<<20 + 1 + iota
	SecondStart
)

// NewFact takes an incarnation below FirstStart, other than 0, for the number of a start in the first history.
func NewFact(id message.ID, outcome receipt.Outcome, incarnation receipt.Incarnation, members ...memberset.Index) receipt.Fact {
	fact := receipt.Fact{
		Claim:   receipt.Claim{Sender: id.Sender, Epoch: id.Serial.Epoch, First: 1, Last: id.Serial.Sequence, Outcome: outcome},
		Members: memberset.Of(members...),
	}
	if incarnation != 0 && incarnation < FirstStart {
		incarnation += FirstStart - 1
	}
	for range fact.Members.Len() {
		fact.Incarnations = append(fact.Incarnations, incarnation)
	}
	return fact
}

// TestingT is the part of testing.TB that rapid.T has too.
type TestingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// MemoryPages implements paging.Store and PageReader.
type MemoryPages map[paging.ID][]byte

// PutPage stores a copy of data.
func (p MemoryPages) PutPage(data []byte) paging.ID {
	id := pagestore.ComputeID(data)
	p[id] = bytes.Clone(data)
	return id
}

// ReadPage copies a page into buffer.
func (p MemoryPages) ReadPage(id paging.ID, buffer []byte) ([]byte, error) {
	if !p.HasPage(id) {
		return nil, pagestore.ErrUnknownPage
	}
	return append(buffer[:0], p[id]...), nil
}

// GetPage returns a copy of a page.
func (p MemoryPages) GetPage(id paging.ID) ([]byte, error) { return p.ReadPage(id, nil) }

// HasPage reports whether the page was stored.
func (p MemoryPages) HasPage(id paging.ID) bool { return p[id] != nil }

// PrefetchPage does nothing.
func (MemoryPages) PrefetchPage(paging.ID) {}

// SerializeView returns the bytes of a snapshot.
func SerializeView(t TestingT, view interface{ WriteSnapshot(io.Writer) error }) []byte {
	t.Helper()
	var buffer bytes.Buffer
	if err := view.WriteSnapshot(&buffer); err != nil {
		t.Fatalf("write snapshot: %v", err)
	}
	return buffer.Bytes()
}

// ExpectEqual fails the test, naming what, unless the values are equal. Empty and nil collections are equal.
func ExpectEqual[T any](t TestingT, what string, expected, actual T) {
	t.Helper()
	options := cmp.Options{cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.AddrPort{}, protocol.Counts{}, protocol.Threshold{}, protocol.Time{}, ticket.Ticket{}), cmp.AllowUnexported(feed.Description{}, protocol.Clearance{}, protocol.SiteTargets{}, protocol.TransferCheck{})}
	if difference := cmp.Diff(expected, actual, options); difference != "" {
		t.Fatalf("%s (-expected +actual):\n%s", what, difference)
	}
}

// ExpectError fails the test unless err has code and parameter.
func ExpectError(t testing.TB, err *protocol.Error, code protocol.Code, parameter string) {
	t.Helper()
	if err == nil || err.Code != code || err.Parameter != parameter {
		t.Fatalf("error is %#v, expected code %s for parameter %q", err, code, parameter)
	}
}

// FieldClasses says what an import does with each field of one struct. Each class is a list of field names.
type FieldClasses struct {
	// Exported fields have a key in package export, or a struct type whose own fields are classified.
	Exported string
	// Derived fields are rebuilt by the import or the charter, or are not replicated.
	Derived string
	// Ended fields belong to one history. Their zero value must be safe in a held successor.
	Ended string
}

// ExpectClassifiedFields fails unless each field of each type is in one class. Letter case does not matter.
func ExpectClassifiedFields(t *testing.T, classesByType map[reflect.Type]FieldClasses) {
	t.Helper()
	for structType, classes := range classesByType {
		classified := strings.Fields(strings.ToLower(classes.Exported + " " + classes.Derived + " " + classes.Ended))
		var declared []string
		for field := range structType.Fields() {
			if field.Name != "_" && slices.ContainsFunc(declared, func(other string) bool { return strings.EqualFold(other, field.Name) }) {
				t.Errorf("%v.%s differs from another field only in letter case, so this test cannot classify it", structType, field.Name)
			}
			declared = append(declared, field.Name)
			if field.Name != "_" && !slices.Contains(classified, strings.ToLower(field.Name)) {
				t.Errorf("a backup drops %v.%s: add it to the exporter and the importer unless it is derived or ends with "+
					"the history, and classify it in this test", structType, field.Name)
			}
		}
		if len(classified) > len(declared) {
			t.Errorf("%v has the fields %v, but this test lists %v", structType, declared, classified)
		}
	}
}

// The names of robots of site s00.
const (
	Robot0Name = "s00-robot-0"
	// LockTimeout covers a confirmation of a duplicate, the wait for silence, and the reports.
	LockTimeout = keylock.OverlapTimeout + protocol.SilenceTimeout + 4*protocol.StartReportInterval
)

// The IDs of two machines.
const (
	OwnMachine   = 10
	OtherMachine = 20
)

// NewReport returns a report of positions by caller.
func NewReport(caller string, positions map[string][]string) *protocol.Request {
	return &protocol.Request{Caller: caller, Operation: &protocol.SetPositions{Positions: positions}}
}

// MakeAnswerAdder returns an option that gives a request the answers of other sites whose gossiped rosters are current, as the router does.
func MakeAnswerAdder(s *core.SiteTable) func(*protocol.Publish) {
	return func(request *protocol.Publish) {
		selectors, _ := s.ParseSelection(request.To, request.Require)
		for _, name := range s.ListSitesToResolve(request) {
			request.Resolved = append(request.Resolved, selectors.SelectSiteTargets(s.FindSite(name), nil))
		}
	}
}

// NewZoneSettings returns settings in which the class robot has the given settings.
func NewZoneSettings(robot roster.ClassSettings) roster.Settings {
	return roster.Settings{RobotClasses: []string{"robot"}, PositionsNeverLapse: true, Classes: map[string]roster.ClassSettings{"robot": robot}}
}
