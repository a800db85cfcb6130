package relay

import (
	"maps"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func (f *fixture) changeLease(change feed.LeaseChange) {
	own := f.server.origins[f.server.config.Site].feed
	record := &feed.Record{Position: own.Head() + 1, Kind: feed.Lease, Lease: &change}
	f.server.Append(f.now, f.server.config.Site, record, Arrival{}, own.Append(record))
}

func (f *fixture) grantKey(holder receipt.Incarnation) {
	f.changeLease(feed.LeaseChange{Member: testMember, Terms: feed.LeaseTerms{Holder: holder}})
}

func (f *fixture) refuseMachine() {
	f.server.config.AcceptsMachine = func(memberset.Index, uint64) bool { return false }
}

func TestOnlyTheHolderOnAnAcceptedMachineGetsALease(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fixture)
		hasLease bool
	}{
		"holder":          {func(*fixture) {}, true},
		"revoked":         {func(f *fixture) { f.grantKey(0) }, false},
		"other holder":    {func(f *fixture) { f.grantKey(testIncarnation + 1) }, false},
		"unnamed start":   {func(f *fixture) { f.session.incarnation = 0 }, false},
		"refused machine": {(*fixture).refuseMachine, false},
		"held site": {func(f *fixture) {
			f.changeLease(feed.LeaseChange{IsSiteWide: true, Terms: feed.LeaseTerms{Blocks: feed.Held}})
		}, false},
	} {
		f := newFixture(t)
		f.receive(wire.Attach{}.Append(nil))
		f.grantKey(testIncarnation)
		f.server.SetCurrentAt(f.now + 1)
		if test.change(f); (f.session.GetLeaseTime() != 0) != test.hasLease {
			t.Errorf("%s: the lease time is %v, expected a lease: %t", name, f.session.GetLeaseTime(), test.hasLease)
		}
	}
}

func (f *fixture) setBlocks(blocks feed.LeaseBlocks) {
	f.changeLease(feed.LeaseChange{Member: testMember, Terms: feed.LeaseTerms{Holder: testIncarnation, Blocks: blocks}})
}

// confirmLeadership passes time, and makes the server current.
func (f *fixture) confirmLeadership() {
	f.now++
	f.server.SetCurrentAt(f.now)
	f.now++
}

func (f *fixture) expectLeaseTime(expected monotonic.Time) {
	f.t.Helper()
	if actual := f.session.GetLeaseTime(); actual != expected {
		f.t.Fatalf("the lease time is %d, expected %d", actual, expected)
	}
}

func TestLeaseAfterABlockNeedsEveryClosureOfTheBlock(t *testing.T) {
	for _, blocks := range []feed.LeaseBlocks{feed.Suspended, feed.Parked} {
		f := newFixture(t)
		f.attach(0)
		f.setBlocks(blocks)
		f.confirmLeadership()
		f.expectLeaseTime(0)
		f.publishClosures(testMember)
		f.setBlocks(0)
		f.confirmLeadership()
		if f.session.GetCurrentAt() == 0 {
			t.Fatal("the device was never current, expected a time before the closure")
		}
		f.expectLeaseTime(0)
		f.confirm(1, 1)
		f.expectLeaseTime(f.server.CurrentAt())
	}
}

func TestLeaseOfAReloadedFeedFollowsTheLoad(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.setBlocks(0)
	f.confirmLeadership()
	f.server.Unload(f.now, testSite)
	f.server.Load(f.now, testSite, f.feed, nil)
	f.server.SetCurrentAt(f.now - 1)
	f.expectLeaseTime(0)
	f.confirmLeadership()
	f.expectLeaseTime(f.server.CurrentAt())
}

func TestZonesOnlyLeaseNeedsTheZoneStateAndNoOtherMessage(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.changeLease(feed.LeaseChange{Member: testMember, Terms: feed.LeaseTerms{Holder: testIncarnation, IsZonesOnly: true}})
	f.publishClosures(testMember)
	f.confirmLeadership()
	stateAt := f.server.CurrentAt()
	f.expectLeaseTime(stateAt)
	state := message.Header{ID: message.ID{Sender: zonestate.GetStateSender(testSite), Serial: newID(1).Serial}, Priority: message.Safety}
	f.appendRecord(&feed.Record{Header: feed.NewHeader(&state), Audience: &feed.Audience{Targets: memberset.Of(testMember)}}, nil)
	f.confirmLeadership()
	f.expectLeaseTime(stateAt)
	// A repeated Attach follows a loss of stored messages.
	f.attach(0)
	f.expectLeaseTime(0)
}

func TestOnlyASuspendedStartMakesItsReportUrgent(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	for _, blocks := range []feed.LeaseBlocks{0, feed.Suspended, feed.Parked} {
		f.server.TakeStarts()
		f.setBlocks(blocks)
		if f.session.SetStorageFailed(false); f.server.HasHeardSuspendedStart() != (blocks == feed.Suspended) {
			t.Errorf("blocks %d: HasHeardSuspendedStart is %t", blocks, f.server.HasHeardSuspendedStart())
		}
	}
}

func TestClaimsAreRepeatedWhenTheirStartGetsTheKey(t *testing.T) {
	f, _ := newClaimStoreFixture(t)
	f.confirmSeparately(2)
	for _, step := range []struct {
		holder        receipt.Incarnation
		expectedCount int
	}{{0, 0}, {testIncarnation + 1, 0}, {testIncarnation, 2}} {
		f.reportedClaims = nil
		if f.grantKey(step.holder); len(f.reportedClaims) != step.expectedCount {
			t.Errorf("holder %d: %d claims were repeated, expected %d", step.holder, len(f.reportedClaims), step.expectedCount)
		}
	}
}

func (f *fixture) countStoredClaims() (count int) {
	for _, file := range f.server.claimStore.files {
		count += len(file.facts)
	}
	return count
}

func TestClaimsWaitForTheRegistration(t *testing.T) {
	f, _ := newClaimStoreFixture(t)
	f.session.incarnation = 0
	f.confirmSeparately(persistedClaimCount + recentClaimCount)
	if replayedCount := f.countReplayedClaims(1); replayedCount != 0 || f.countStoredClaims() != 0 {
		t.Fatalf("%d claims of an unregistered start were replayed and %d stored, expected none", replayedCount, f.countStoredClaims())
	}
	f.receive(wire.Receipt{Incarnation: testIncarnation}.Append(nil))
	if f.countStoredClaims() != persistedClaimCount || len(f.reportedClaims) < persistedClaimCount+recentClaimCount {
		t.Errorf("%d claims were stored and %d reported, expected %d and all", f.countStoredClaims(), len(f.reportedClaims), persistedClaimCount)
	}
}

func TestClaimsOfARefusedMachineAreNeitherReportedNorKept(t *testing.T) {
	f, _ := newClaimStoreFixture(t)
	f.refuseMachine()
	f.confirmSeparately(persistedClaimCount + recentClaimCount)
	reportedCount := len(f.reportedClaims)
	f.session.Close()
	if replayedCount := f.countReplayedClaims(1); reportedCount+replayedCount+f.countStoredClaims() != 0 {
		t.Errorf("%d claims were reported, %d replayed and %d stored, expected none", reportedCount, replayedCount, f.countStoredClaims())
	}
}

func TestClaimFileOfAStartFromTheThirdReleaseIsMigrated(t *testing.T) {
	f, site := newClaimStoreFixture(t)
	f.server.config.GetFingerprint = func(member memberset.Index) uint32 { return site.GetMember(member).GetFingerprint() }
	f.publishClosures(testMember)
	f.session.Close()
	fact := receipt.Fact{
		Claim: receipt.Claim{Sender: testSender, Epoch: 1, First: 1, Last: 1}, Members: memberset.Of(testMember), Incarnations: []receipt.Incarnation{5},
	}
	content := fact.Append(codec.AppendUint(codec.AppendUint([]byte{1}, uint64(testMember)), f.server.config.GetFingerprint(testMember)))
	// The key has the sender, the epoch, the sequence divided by 256, the member and the incarnation.
	files := memoryClaimFiles{hashFileName(append(codec.AppendBytes(nil, testSender), 1, 0, byte(testMember), 5)): content}
	storetest.Require(t, f.server.RestoreClaimFile(content))
	f.server.SyncClaimFiles(files)
	names := slices.Collect(maps.Keys(files))
	if replayedCount := f.countReplayedClaims(1); replayedCount != 1 || !slices.Equal(names, []string{getClaimFileKey(&fact.Claim).getName()}) {
		t.Errorf("%d claims were replayed and the files are %q, expected 1 claim and only its ordinary file", replayedCount, names)
	}
}

func TestClaimsOfAFormerDuplicateCountOnlyIfItsStartGetsTheKey(t *testing.T) {
	for holder, expectedCount := range map[receipt.Incarnation]int{0: 0, testIncarnation - 1: 0, testIncarnation + 1: 0, testIncarnation: 2} {
		f, _ := newClaimStoreFixture(t)
		f.server.MarkDuplicates(memberset.Of(testMember))
		f.confirmSeparately(2)
		f.server.MarkDuplicates(nil)
		f.grantKey(holder)
		if replayedCount := f.countReplayedClaims(1); replayedCount != expectedCount {
			t.Errorf("holder %d: %d claims were replayed, expected %d", holder, replayedCount, expectedCount)
		}
	}
}

func TestRefusedPayloadWithholdsTheLeaseUntilTheLedgerHasRevokedIt(t *testing.T) {
	for _, test := range []struct{ declaresZoneState, hasZoneState bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		f := newFixture(t)
		f.server.config.DeclaresZoneState = func(memberset.Index) bool { return test.declaresZoneState }
		f.attach(0)
		f.setBlocks(0)
		resolveMessage := func(sender message.Sender, outcome receipt.Outcome) {
			header := message.Header{ID: message.ID{Sender: sender, Serial: newID(1).Serial}, Priority: message.Safety}
			f.appendRecord(&feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: memberset.Of(testMember)}}, nil)
			f.receive(wire.Receipt{Claims: []receipt.Claim{{Sender: sender, Epoch: 1, First: 1, Last: 1, Outcome: outcome}}}.Append(nil))
		}
		if test.hasZoneState {
			resolveMessage(zonestate.GetStateSender(testSite), receipt.Delivered)
		}
		resolveMessage(zonestate.GetPayloadSender(testSite), receipt.Refused)
		f.now = f.now.Add(zonestate.RefusalTimeout - 2)
		f.confirmLeadership()
		if hasLease := f.session.GetLeaseTime() != 0; hasLease != (test.declaresZoneState && test.hasZoneState) {
			t.Errorf("%+v: has a lease: %t", test, hasLease)
		}
		f.confirmLeadership()
		f.expectLeaseTime(f.server.CurrentAt())
	}
}

func TestPayloadThatAnAttachResolvesCountsAsRefusedUntilItsClaim(t *testing.T) {
	for outcome, hasLease := range map[receipt.Outcome]bool{receipt.Delivered: true, receipt.Refused: false} {
		f := newFixture(t)
		f.setBlocks(0)
		header := message.Header{ID: message.ID{Sender: zonestate.GetPayloadSender(testSite), Serial: newID(1).Serial}, Priority: message.Safety}
		f.appendRecord(&feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: memberset.Of(testMember)}}, nil)
		f.receive(wire.Attach{Resolved: []message.ID{header.ID}}.Append(nil))
		f.confirmLeadership()
		f.expectLeaseTime(0)
		f.receive(wire.Receipt{Claims: []receipt.Claim{{Sender: header.ID.Sender, Epoch: 1, First: 1, Last: 1, Outcome: outcome}}}.Append(nil))
		if actual := f.session.GetLeaseTime() != 0; actual != hasLease {
			t.Errorf("after a claim with the outcome %v, has a lease: %t", outcome, actual)
		}
	}
}
