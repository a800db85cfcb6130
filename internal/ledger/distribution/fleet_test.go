package distribution

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A testFleet has the real state machine and distributor of each site. Consensus, the WAN and the devices are simulated, without latency.

const (
	testArtifact artifact.Name = "s00/map"
	// largeVersion is refused by a site while testSite.refusesLarge is set.
	largeVersion   = "large"
	devicesPerSite = 3
)

type testDevice struct {
	name     string
	site     *testSite
	index    memberset.Index
	ring     string
	isOnline bool
	// refusedVersion is the one that its decoder rejects.
	refusedVersion string
	// message is the last one that it has fetched, or nil. isFailed means that it has refused that, or reported a failure.
	message  *feed.Header
	isFailed bool
	// isClaimed means that its latest start has answered message.
	isClaimed bool
}

func getVersion(header *feed.Header) string {
	if header == nil {
		return ""
	}
	return strings.TrimPrefix(header.Subject, "map@")
}

type testSite struct {
	fsm.SilentObserver
	name                string
	state               *fsm.State
	isOverloaded        bool
	distributor         *Distributor
	historyNumber       history.Number
	isCut, refusesLarge bool
	// isReleased makes the site ignore and omit the keys for losses of history that 0.4.0 lacks.
	isReleased bool
	// admitted has the members of the audit events of admissions, until the model has read them.
	admitted memberset.Set
	// proposals has the commands of the distributor that are not yet applied.
	proposals []func()
}

func (s *testSite) HandleAuditEvent(event *audit.Event) {
	if event.Kind == audit.KindRollout && event.State == "admitted" {
		s.admitted.AddAll(event.Members)
	}
}

type testCall struct {
	from, to    *testSite
	request     *protocol.Request
	respond     func(monotonic.Time, *protocol.Response)
	isCancelled bool
}

type testFleet struct {
	t       *testing.T
	now     monotonic.Time
	limits  protocol.Limits
	sites   []*testSite
	origin  *testSite
	devices []*testDevice
	calls   []*testCall
	nonce   uint64
}

func newTestFleet(t *testing.T, siteCount int) *testFleet {
	f := &testFleet{t: t, now: monotonic.Time(time.Hour), limits: protocol.Limits{}.WithDefaults()}
	for i := range siteCount {
		site := &testSite{name: fmt.Sprintf("s%02d", i)}
		genesis := ledgertest.NewTestRoster(site.name, 0)
		genesis.Settings = roster.Settings{RobotClasses: []string{"robot"}}
		site.state = fsm.NewState(f.getStateConfig(site))
		f.beginHistory(site, charter.Start, charter.ContinuityComplete, genesis)
		f.sites = append(f.sites, site)
	}
	f.origin = f.sites[0]
	for _, site := range f.sites {
		for i := range devicesPerSite {
			f.enrollDevice(site, fmt.Sprintf("%s-%d", site.name, i))
		}
	}
	f.gossipRosters()
	return f
}

func (f *testFleet) getStateConfig(site *testSite) fsm.Config {
	return fsm.Config{SiteName: site.name, Observer: site, Pages: ledgertest.MemoryPages{}, CacheBytes: int(f.limits.MessageCacheBytes)}
}

func (f *testFleet) beginHistory(site *testSite, kind charter.Kind, continuity charter.Continuity, newest *roster.Roster) {
	site.historyNumber++
	founded := charter.Charter{History: history.Identity{Number: site.historyNumber, ID: history.ID(site.historyNumber)}, Kind: kind, Continuity: continuity, Roster: newest}
	for _, voter := range newest.Voters {
		founded.Voters = append(founded.Voters, charter.Voter{Name: newest.Members[voter.Index].Name, Member: voter})
	}
	site.state.ApplyCharter(founded, history.Position{})
	f.applyCommand(site, &fsm.Command{Epoch: site.historyNumber.BaseEpoch() + 1})
	f.electLeader(site)
}

// electLeader replaces the distributor of site.
func (f *testFleet) electLeader(site *testSite) {
	if site.distributor != nil {
		site.distributor.Close()
	}
	site.proposals = nil
	site.distributor = New(Config{
		IsOverloaded: func(monotonic.Time) bool { return site.isOverloaded },
		State:        site.state,
		CallLedger: func(_ monotonic.Time, name string, request *protocol.Request, respond func(monotonic.Time, *protocol.Response)) func() {
			call := &testCall{from: site, to: f.sites[slices.IndexFunc(f.sites, func(other *testSite) bool { return other.name == name })], request: request, respond: respond}
			f.calls = append(f.calls, call)
			return func() { call.isCancelled = true }
		},
		DescribePresence: func(monotonic.Time, *protocol.Member) {},
		GetConnection: func(_ monotonic.Time, index memberset.Index) protocol.Connection {
			if slices.ContainsFunc(f.devices, func(d *testDevice) bool { return d.site == site && d.index == index && d.isOnline }) {
				return protocol.Connected
			}
			return protocol.Unreachable
		},
		Propose: func(_ monotonic.Time, c *fsm.Command, finish func(monotonic.Time, fsm.Result)) *protocol.Error {
			site.proposals = append(site.proposals, func() { finish(f.now, f.applyCommand(site, c)) })
			return nil
		},
		WallTime: func() time.Time { return time.Unix(0, int64(f.now)) },
	})
}

func copyThroughCBOR[T any](t *testing.T, value *T) *T {
	decoded, err := protocol.DecodeCBOR[T](protocol.EncodeCBOR(value))
	testcheck.RequireNoError(t, err)
	return decoded
}

func (f *testFleet) applyCommand(site *testSite, c *fsm.Command) fsm.Result {
	c.Stamp = ledgertime.Stamp{ClockID: 1, Lower: ledgertime.Lower(f.now), Upper: ledgertime.Upper(f.now), Wall: ledgertime.Wall(f.now), LastNumber: site.state.LastNumber}
	c.AppliedMark = site.state.Commits.GetMarkToDate()
	result, violation := site.state.ApplyCheckedCommand(copyThroughCBOR(f.t, c))
	testcheck.RequireNoError(f.t, violation)
	return result
}

func (f *testFleet) callLedger(site *testSite, operation protocol.Operation) *protocol.Response {
	f.nonce++
	request, response := &protocol.Request{Operation: operation, Nonce: f.nonce, Ticket: site.state.IssueTicket(ledgertime.Upper(f.now))}, &protocol.Response{}
	if stored, isStore := operation.(*protocol.StoreVersion); isStore && site.refusesLarge && stored.Version.Name == largeVersion {
		return &protocol.Response{Err: protocol.Errorf(protocol.NoCapacity, "body", "version exceeds max_payload")}
	}
	if installation, isInstall := operation.(*protocol.InstallPlan); isInstall && site.isReleased {
		request.Operation = &protocol.InstallPlan{Plan: installation.Plan}
	}
	if request, response.Err = protocol.PrepareRequest(request, site.name, &f.limits); response.Err == nil && request.IsMutation() {
		response.Err = f.applyCommand(site, &fsm.Command{Request: request, MaxArtifactBytes: f.limits.MaxArtifactBytes}).Err
	}
	if response.Err == nil {
		site.distributor.WriteAnswer(f.now, request, response)
	}
	for i := range response.Plans {
		if report := &response.Plans[i]; site.isReleased && report.Stage != nil {
			report.Admissions, report.Stage.IsOpen = nil, false
		}
	}
	return response
}

func (f *testFleet) mustCall(site *testSite, operation protocol.Operation) *protocol.Response {
	f.t.Helper()
	response := f.callLedger(site, operation)
	if response.Err != nil {
		f.t.Fatalf("%T in site %s: %v", operation, site.name, response.Err)
	}
	return response
}

func (f *testFleet) gossipRosters() {
	for _, from := range f.sites {
		for _, to := range f.sites {
			// A recovery supplies the first roster of each site.
			if newest := from.state.Own.GetRoster(); from != to && (!from.isCut && !to.isCut || to.state.FindSite(from.name) == nil) && to.state.IsNewerRoster(newest) {
				f.applyCommand(to, &fsm.Command{Roster: newest})
			}
		}
	}
}

// advanceSite runs the distributor of site until it has no call or proposal that can finish. observe follows each command of it.
func (f *testFleet) advanceSite(site *testSite, observe func()) {
	for isBusy := true; isBusy; {
		site.distributor.Advance(f.now)
		proposals, calls := site.proposals, f.calls
		site.proposals, f.calls, isBusy = nil, nil, len(proposals) > 0
		for _, apply := range proposals {
			apply()
			observe()
		}
		for _, call := range calls {
			switch {
			case call.isCancelled:
			case call.from != site || call.from.isCut || call.to.isCut:
				f.calls = append(f.calls, call)
			default:
				isBusy = true
				call.respond(f.now, f.callLedger(call.to, call.request.Operation))
				observe()
			}
		}
	}
}

func (f *testFleet) enrollDevice(site *testSite, name string) *testDevice {
	enrollment := &protocol.Enroll{Name: name, Class: "tugger"}
	copy(enrollment.PublicKey[:], fmt.Sprint(name, f.nonce))
	f.mustCall(site, enrollment)
	device := &testDevice{name: name, site: site, isOnline: true}
	device.index, _ = site.state.Own.Index.FindLatest(name)
	f.devices = append(f.devices, device)
	f.registerStart(device)
	return device
}

func (f *testFleet) registerStart(device *testDevice) {
	device.isClaimed = false
	f.mustCall(device.site, &protocol.Register{Member: device.index, Nonce: f.nonce, Expected: device.site.state.Members.States[device.index].Lock.Latest})
}

// findOffer returns the message that a relay offers to device: the last one that targets it, if that is retained.
func (f *testFleet) findOffer(device *testDevice) (offer *feed.Header) {
	state := device.site.state
	sender := testArtifact.GetSender(state.SiteName)
	for record := range state.Own.Feed.AllReadableAfter(0) {
		if record.Kind == feed.Publish && record.Header.Sender == sender && record.Targets.Contains(device.index) {
			offer = record.Header
		}
	}
	if offer == nil {
		return nil
	}
	if entry, _ := state.FindEntry(offer.GetID()); entry == nil || entry.Progress.IsExpired() {
		return nil
	}
	return offer
}

// reportClaim sends the answer of device to its last message.
func (f *testFleet) reportClaim(device *testDevice) {
	state, header := device.site.state, device.message
	fact := receipt.Fact{
		Claim:   receipt.Claim{Sender: header.Sender, Epoch: header.Epoch, First: header.Sequence, Last: header.Sequence},
		Members: memberset.Of(device.index), Incarnations: []receipt.Incarnation{state.Members.States[device.index].Lock.Latest},
	}
	if getVersion(header) == device.refusedVersion {
		fact.Outcome, device.isFailed = receipt.Refused, true
	}
	batch := messages.SiteFacts{Site: state.SiteName}
	for _, reduced := range state.ReduceFacts(state.Own, []receipt.Fact{fact}) {
		batch.Data = reduced.Append(batch.Data)
	}
	f.applyCommand(device.site, &fsm.Command{Facts: []messages.SiteFacts{batch}})
	device.isClaimed = true
}

func (f *testFleet) reportFailure(device *testDevice) {
	result := receipt.MergedResult{Result: receipt.Result{ID: device.message.GetID(), Code: "E17"}, Members: memberset.Of(device.index)}
	f.applyCommand(device.site, &fsm.Command{Results: &protocol.ReportResults{Site: device.site.name, Results: []receipt.MergedResult{result}}})
	device.isFailed = true
}

func (f *testFleet) putVersion(name string) {
	version := protocol.Version{Name: name, Size: uint32(len(name)), Digest: message.ComputeDigest([]byte(name))}
	f.mustCall(f.origin, &protocol.StoreVersion{Artifact: testArtifact, Version: version, Payload: []byte(name)})
}

func (f *testFleet) describeArtifact() *protocol.ArtifactDescription {
	return &f.mustCall(f.origin, &protocol.ArtifactsQuery{Artifact: testArtifact}).Artifacts[0]
}

func (f *testFleet) writeBackup(site *testSite) []byte {
	var file bytes.Buffer
	writer := export.NewWriter(&file)
	f.applyCommand(site, &fsm.Command{})
	testcheck.RequireNoError(f.t, errors.Join((&fsm.Exporter{State: site.state, WriteRecord: writer.WriteRecord}).WriteState(), writer.Finish()))
	return file.Bytes()
}

// replaceHistory gives site a held history that continues backup, or no log if that is nil.
func (f *testFleet) replaceHistory(site *testSite, backup []byte, continuity charter.Continuity) {
	newest := site.state.Own.GetRoster()
	site.state = fsm.NewState(f.getStateConfig(site))
	if backup != nil {
		importer := fsm.NewImporter(f.getStateConfig(site), &f.limits)
		for record, err := range export.ReadRecords(bytes.NewReader(backup)) {
			testcheck.RequireNoError(f.t, err)
			testcheck.RequireNoError(f.t, importer.AddRecord(record))
		}
		testcheck.RequireNoError(f.t, importer.FinishState())
		site.state = importer.State
	}
	f.beginHistory(site, charter.Recover, continuity, newest)
	f.gossipRosters()
	for _, device := range f.devices {
		if device.site == site {
			f.registerStart(device)
		}
	}
}
