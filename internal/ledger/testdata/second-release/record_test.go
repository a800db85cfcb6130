// This file records logs.cbor.gz, and must run on the code of the second release. Copy it and
// released_log_test.go to internal/ledger of commit 0865a17, and run go test -run TestRecordLogs there.

package ledger

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func TestRecordLogs(t *testing.T) {
	var logs [][]recordedEntry
	for seed := range uint64(20) {
		g := &logRecorder{logReplayer: newLogReplayer(), Rand: rand.New(rand.NewPCG(seed, 0)), t: t, clockID: 1}
		g.recordLog(seed)
		logs = append(logs, g.entries)
	}
	var buffer bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&buffer, gzip.BestCompression)
	_, err := writer.Write(encodeCBOR(&logs))
	err = errors.Join(err, writer.Close(), os.MkdirAll(filepath.Dir(releasedLogsPath), 0o755))
	if err := errors.Join(err, os.WriteFile(releasedLogsPath, buffer.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
}

type logRecorder struct {
	*logReplayer
	*rand.Rand
	t          *testing.T
	entries    []recordedEntry
	requests   []*Request
	ids        []message.ID
	clockID    uint64
	followsGap bool
	elapsed    time.Duration
}

func chooseValue[T any](g *logRecorder, values ...T) T { return values[g.IntN(len(values))] }

func (g *logRecorder) isOneIn(count int) bool { return g.IntN(count) == 0 }

func (g *logRecorder) recordEntry(recorded recordedEntry) {
	recorded.Effects = g.applyEntry(g.t, &recorded)
	g.entries = append(g.entries, recorded)
	for _, e := range g.state.entries {
		if e.number > uint64(len(g.ids)) {
			g.ids = append(g.ids, e.getID())
		}
	}
}

func (g *logRecorder) recordCommand(c *command) {
	g.elapsed += chooseValue[time.Duration](g, 0, 0, 0, 0, 50, 50, 50, 200, 200, 1500, 4000) * time.Millisecond
	c.Stamp = stamp{
		ClockID: g.clockID, Lower: lowerTime(g.elapsed), Upper: upperTime(g.elapsed + 1<<24), Wall: wallTime(g.elapsed + 1<<56),
		LastNumber: g.state.LastNumber, FollowsGap: g.followsGap,
	}
	g.recordEntry(recordedEntry{Command: encodeCBOR(c)})
}

func (g *logRecorder) recordLog(seed uint64) {
	own := newTestRoster("s00", 6)
	if seed%4 != 0 {
		own.Settings = g.drawSettings()
	}
	g.recordCommand(&command{Roster: own})
	g.recordCommand(&command{Roster: newTestRoster("s01", 4)})
	if seed%5 == 4 {
		g.recordCommand(&command{Roster: own.CloneNextVersion()})
	}
	g.recordCommand(&command{Epoch: 1 << 32})
	for len(g.entries) < 800 {
		switch choice := g.IntN(100); {
		case choice < 55 || len(g.ids) == 0:
			g.recordRequest()
		case choice < 78:
			g.recordFact()
		case choice < 97:
			g.recordLeaderCommand()
		default:
			g.recordFault()
		}
		if !g.state.isUpgraded() && len(g.entries) > 300 {
			g.recordCommand(&command{Upgrade: &roster.Settings{RobotClasses: []string{"robot"}, PositionsNeverLapse: g.isOneIn(2)}})
		}
	}
}

func (g *logRecorder) recordFault() {
	s := g.state
	switch choice := g.IntN(9); choice {
	case 0:
		g.recordCommand(&command{LostEpoch: chooseValue(g, s.Epoch-1, s.Epoch+1<<20)})
	case 1:
		g.recordCommand(&command{Roster: s.own.getRoster().CloneNextVersion()})
	case 2, 3, 4:
		g.recordEntry(recordedEntry{Resumption: &consensus.Resumption{IsForced: choice == 2, Voters: s.listStayingVoters()}})
		g.clockID, g.followsGap = g.clockID+1, g.isOneIn(2)
		g.recordEntry(recordedEntry{})
		if g.isOneIn(4) {
			g.recordCommand(&command{Roster: s.own.getRoster().CloneNextVersion()})
		}
		g.recordCommand(&command{Epoch: chooseValue(g, s.Epoch+1<<24, 9), RecoveryCaller: "admin"})
	default:
		g.clockID, g.followsGap = g.clockID+1, g.isOneIn(6)
		g.recordEntry(recordedEntry{})
	}
}

func (g *logRecorder) recordLeaderCommand() {
	s, c := g.state, &command{}
	switch choice := g.IntN(12); {
	case choice == 0:
		c.Roster = s.findSite("s01").getRoster().CloneNextVersion()
		switch member := &c.Roster.Members[3+g.IntN(len(c.Roster.Members)-3)]; g.IntN(6) {
		case 0:
			member.Removed = !member.Removed
		case 1:
			member.Name, member.PublicKey[0] = fmt.Sprint("reused-", len(g.entries)), byte(g.Uint32())
		case 2:
			c.Roster.RevokedTokens = []roster.RevokedToken{{ID: fmt.Sprint("token-", g.IntN(9))}}
		case 3:
			c.Roster.Version--
			fallthrough
		default:
			c.Roster.Members = append(c.Roster.Members, roster.Member{Name: fmt.Sprint("remote-", len(g.entries)), Class: "robot"})
		}
	case choice < 5 || !s.isUpgraded():
		c.PurgeBefore = lowerTime(g.elapsed - 40*time.Second)
	case choice == 5 && len(g.entries) > 200:
		c.Archival = &archival{PageLength: 4}
		c.Archival.Numbers, _ = s.selectArchivable(0, s.Stamp.Upper)
	case choice < 8:
		if target := s.findSite("s01"); s.backlogs[target] != nil {
			for _, batch := range s.listResolveBatches(target) {
				c.Freeze = &freeze{Numbers: batch.numbers, Answer: g.drawTargets("s01")}
			}
		}
	case choice < 10:
		index := g.drawIndex()
		member := s.members.states[index]
		c.Duplicate = &duplicateChange{
			Start: receipt.Start{Member: index, Incarnation: max(member.Incarnation, 2) - receipt.Incarnation(g.IntN(2))}, RegisteredAt: member.RegisteredAt,
			Evidence: chooseValue(g, nil, nil, &duplicate{}, &duplicate{IsProven: true}, &duplicate{IsProven: true, IsAmbiguous: true}), HasRoamed: g.isOneIn(6),
		}
	case len(s.zones.Zones) > 0:
		z := chooseValue(g, s.zones.Zones...)
		c.ZoneDecision = &zoneDecision{Period: z.Period, Event: describeZoneDecision(&Clearance{Zone: z.Name, Clear: !g.isOneIn(3)})}
	}
	g.recordCommand(c)
}

func (g *logRecorder) recordFact() {
	id, siteName := g.drawID(), chooseValue(g, "s00", "s00", "s00", "s01")
	fact := newFact(id, chooseValue(g, receipt.Delivered, receipt.Delivered, receipt.Delivered, receipt.Applied, receipt.Applied, receipt.Refused), 0)
	fact.First, fact.Members = chooseValue(g, 1, id.Serial.Sequence), g.drawMembers(siteName)
	if siteName == "s00" && !g.isOneIn(8) {
		for index := range fact.Members.All() {
			incarnation := g.state.members.states[index].Incarnation
			if g.isOneIn(40) {
				incarnation = chooseValue(g, incarnation+1, 1)
			}
			fact.Incarnations = append(fact.Incarnations, incarnation)
		}
	}
	g.recordCommand(&command{Facts: []siteFacts{{Site: siteName, Data: fact.Append(nil)}}})
}

func (g *logRecorder) recordRequest() {
	s, limits := g.state, Limits{}.WithDefaults()
	request := &Request{Nonce: uint64(len(g.entries)), Caller: chooseValue(g, "door", "door", "door", "admin"), Operation: g.drawOperation()}
	if s.isUpgraded() && g.isOneIn(2) {
		request.IssuedAt = Time{Timeline: s.Timeline, Upper: s.Stamp.Upper}.Add(-chooseValue[time.Duration](g, 0, 30, 400, 3000, 20000) * time.Millisecond)
		request.ArrivedAt = chooseValue(g, Time{}, Time{Timeline: s.Timeline, Upper: s.Stamp.Upper})
	}
	if len(g.requests) > 0 && g.isOneIn(15) {
		request = chooseValue(g, g.requests...)
	}
	prepared, err := prepareRequest(request, "s00", &limits)
	if err != nil {
		return
	}
	g.requests = append(g.requests, request)
	c := &command{Request: prepared}
	switch prepared.Operation.(type) {
	case *Publish:
		c.Capacity = capacity{RetainedBytes: 1 << 30, Weight: 1 << 30, MessageCount: 1 << 20, SenderCount: chooseValue(g, 3, 100, 100)}
		if g.isOneIn(20) {
			c.FullSites = []string{"s01"}
		} else if s.isUpgraded() && g.isOneIn(20) {
			c.Rejection = errorf(TooLarge, "body", "too large")
		}
	case *CloseZone, *ReleaseZone:
		c.Capacity = capacity{RetainedBytes: 1 << 30, Weight: 1 << 30, MessageCount: 1 << 20}
	}
	if g.isOneIn(30) {
		c.Capacity.MessageCount = 0
	}
	g.recordCommand(c)
}

func (g *logRecorder) drawOperation() Operation {
	s, index := g.state, g.drawIndex()
	name, incarnation := s.own.getRoster().Members[index].Name, s.members.states[index].Incarnation
	switch choice := g.IntN(100); {
	case choice < 12:
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+g.IntN(3)))
		return &Register{Member: index, Nonce: g.Uint64N(9), Expected: chooseValue(g, incarnation, incarnation, incarnation, 1), Address: address}
	case choice < 26:
		batch := &SetPositions{
			Positions: map[string][]string{}, Source: chooseValue(g, "", "feed"), SourceSequence: chooseValue(g, nil, new(uint64(len(g.entries)+g.IntN(90)))),
			TTL: chooseValue(g, nil, nil, nil, nil, new(time.Duration(0)), new(time.Second), new(time.Minute)),
		}
		for range g.IntN(5) {
			batch.Positions[s.own.getRoster().Members[g.drawIndex()].Name] = g.drawZones()
		}
		return batch
	case choice < 31:
		return &Immobilize{Name: name, Reason: "blocked", Duration: chooseValue(g, 0, time.Second, time.Hour, time.Hour)}
	case choice < 33 && len(g.ids) > 0:
		return &Expire{ID: g.drawID()}
	case choice < 45:
		return g.drawRosterChange(name)
	case choice < 72 || !s.isUpgraded():
		return g.drawPublish()
	case choice < 83:
		return &CloseZone{Zone: g.drawZone(), Holder: chooseValue(g, "a", "b"), Reason: "work", Payload: g.drawZonePayload(), IsAdministrator: g.isOneIn(2)}
	case choice < 94:
		release := &ReleaseZone{Zone: g.drawZone(), Holder: "a", ClosureID: "1", Payload: g.drawZonePayload(), IsAdministrator: !g.isOneIn(4)}
		if z := s.zones.findZone(release.Zone); z.isClosed() && !g.isOneIn(10) {
			closure := chooseValue(g, z.Closures...)
			release.Holder, release.ClosureID = closure.Holder, closure.ID
		}
		return release
	case choice < 97:
		return &SetSettings{Settings: g.drawSettings(), IfRosterVersion: chooseValue(g, 0, 0, 1, s.own.getRoster().Version)}
	case choice == 97:
		return &EnrollBatch{Members: []Enroll{g.drawEnrollment(), g.drawEnrollment()}}
	case choice == 98:
		return &SetSoftwareVersion{Member: index, Incarnation: incarnation, Version: "2"}
	default:
		unreachable := g.drawMembers("s00")
		return &RecordConnections{Unreachable: unreachable, Connected: g.drawMembers("s00").Difference(unreachable)}
	}
}

func (g *logRecorder) drawRosterChange(name string) Operation {
	switch g.IntN(10) {
	case 0, 1, 2:
		return new(g.drawEnrollment())
	case 3, 4:
		return &Remove{Name: chooseValue(g, name, name, name, "s00-gateway-2"), IsWithdrawal: g.isOneIn(3), IsOffSite: g.state.isUpgraded() && g.isOneIn(2)}
	case 5:
		return &SetLabels{Name: name, Set: map[string]string{"shift": chooseValue(g, "day", "night")}, Delete: []string{"model"}}
	case 6:
		return &DeclareZones{Zones: []string{chooseValue(g, "z1", "z2", "z3")}}
	case 7:
		names := []string{"s01-gateway-0", "s00-gateway-0", "s00-gateway-1", "s00-gateway-2"}[g.IntN(2):]
		return &SetVoters{Names: names, Leaving: names[:g.IntN(2)]}
	case 8:
		return &AddSite{Roster: newTestRoster(chooseValue(g, "s01", "s02"), 1)}
	default:
		return &RevokeToken{ID: fmt.Sprint("token-", g.IntN(9)), NotAfter: g.Int64N(2)}
	}
}

func (g *logRecorder) drawPublish() *Publish {
	p := newClosure(g.drawZone())
	if !g.isOneIn(3) {
		p = newPublish(chooseValue(g, "class=robot", "site=s00", "site=s01", "zone=z0", "shift=day", "site=s00,zone=z1", "site=s09"))
		p.Priority, p.Subject = chooseValue(g, message.Safety, message.Normal, message.Bulk), chooseValue(g, "", "", "map", "z0")
		p.Threshold = chooseValue(g, Threshold{}, Threshold{}, Threshold{Count: 2}, Threshold{PartsPerMillion: 500_000})
		p.Attributes = chooseValue(g, nil, nil, []message.Attribute{{Key: "k", Value: "v"}})
		p.Resolved = chooseValue(g, nil, []SiteTargets{g.drawTargets("s01")})
	}
	p.Sender = chooseValue(g, testSender, testSender, "s00/maps", "s00/other")
	p.Retention = chooseValue(g, 3*time.Second, 20*time.Second, time.Minute, time.Hour)
	p.IdempotencyKey = chooseValue(g, "", fmt.Sprint("key-", g.IntN(12)))
	switch choice := g.IntN(14); {
	case len(g.ids) == 0:
	case choice < 2:
		p.IfLatest = IfLatestNone
		if origin := g.state.senders[p.Sender]; choice == 0 && origin != nil {
			p.IfLatest = message.ID{Sender: p.Sender, Serial: origin.subjects[p.Subject]}.String()
		}
	case !g.state.isUpgraded():
	case choice == 2:
		p.After = fmt.Sprint("key-", g.IntN(12))
	case choice == 3:
		p.ResendOf, p.Resolved = g.drawID().String(), []SiteTargets{g.drawTargets("s00")}
	}
	return p
}

func (g *logRecorder) drawSettings() roster.Settings {
	settings := newZoneSettings(chooseValue(g, roster.ClassSettings{}, stateReader, newGuaranteedClass(time.Second), newGuaranteedClass(5*time.Second)))
	settings.PositionsNeverLapse, settings.RobotClasses = g.isOneIn(3), []string{"agv", "robot"}[g.IntN(2):]
	return settings
}

func (g *logRecorder) drawEnrollment() Enroll {
	request := Enroll{Name: fmt.Sprint("new-", g.IntN(12)), Class: chooseValue(g, "robot", "robot", "agv"), Zones: g.drawZones(), Labels: map[string]string{"model": "m"}}
	request.PublicKey[0] = byte(g.IntN(2))
	return request
}

func (g *logRecorder) drawZonePayload() ZonePayload {
	size := chooseValue(g, 0, 0, 0, 0, 5, 5, 9, 9, 9, zonestate.MaxPayloadBytes)
	return ZonePayload{ContentType: "text/plain", Data: bytes.Repeat([]byte{chooseValue[byte](g, 'a', 'b')}, size)}
}

func (g *logRecorder) drawZone() string {
	return chooseValue(g, "z0", "z0", "z0", "z0", "z0", "z1", "z1", "z1", "z1", "empty", "empty", "z2")
}

func (g *logRecorder) drawZones() []string {
	return chooseValue(g, nil, []string{"z0"}, []string{"z1"}, []string{g.drawZone()}, []string{"z0", "z1"})
}

// drawIndex returns a device of the own site, which may be removed.
func (g *logRecorder) drawIndex() memberset.Index {
	indexes := []memberset.Index{robot0}
	for index, member := range g.state.own.getRoster().Members {
		if index >= int(scanner) && member.Name != "" {
			indexes = append(indexes, memberset.Index(index))
		}
	}
	return chooseValue(g, indexes...)
}

func (g *logRecorder) drawMembers(siteName string) (members memberset.Set) {
	live := slices.Collect(g.state.findSite(siteName).index.Live().All())
	for range chooseValue(g, 1, 3, 8, 40) {
		members.Add(chooseValue(g, live...))
	}
	return members
}

func (g *logRecorder) drawTargets(siteName string) SiteTargets {
	members := g.drawMembers(siteName)
	return SiteTargets{Site: siteName, RosterVersion: g.state.findSite(siteName).getRoster().Version, Targets: members, Required: members}
}

func (g *logRecorder) drawID() message.ID {
	return chooseValue(g, g.ids[max(len(g.ids)-chooseValue(g, 2, 8, 30, 1000), 0):]...)
}
