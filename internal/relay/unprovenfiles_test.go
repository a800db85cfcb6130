package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const unprovenIncarnation = 5

// verdictFixture is a relay with claim files, whose ledger has proven the start provenIncarnation.
type verdictFixture struct {
	*fixture
	site              *roster.Roster
	files             memoryClaimFiles
	provenIncarnation receipt.Incarnation
}

func newVerdictFixture(t *testing.T) *verdictFixture {
	f := &verdictFixture{files: memoryClaimFiles{}}
	f.fixture, f.site = newClaimStoreFixture(t)
	f.server.config.GetFingerprint = func(member memberset.Index) uint32 { return f.site.GetMember(member).GetFingerprint() }
	f.server.config.GetProvenIncarnation = func(memberset.Index) receipt.Incarnation { return f.provenIncarnation }
	f.server.config.IsStartProven = func(_ memberset.Index, start receipt.Incarnation) bool { return start == f.provenIncarnation }
	f.session.Close()
	return f
}

func (f *verdictFixture) syncWithVerdicts(verdicts ...receipt.Incarnation) {
	for _, verdict := range verdicts {
		f.provenIncarnation = verdict
		f.server.SyncClaimFiles(f.files)
	}
}

// openOtherRelay returns a relay with the same messages and no claims.
func (f *verdictFixture) openOtherRelay() *verdictFixture {
	other := newVerdictFixture(f.t)
	for range f.positions {
		other.publishClosures(testMember)
	}
	return other
}

func TestClaimsOfAnUnprovenStartWaitForItsVerdict(t *testing.T) {
	keepRelay := func(f *verdictFixture) *verdictFixture { return f }
	restartRelay := func(f *verdictFixture) *verdictFixture {
		restarted := f.openOtherRelay()
		for _, content := range f.files {
			storetest.Require(f.t, restarted.server.RestoreClaimFile(content))
		}
		return restarted
	}
	copyToNeighbor := func(f *verdictFixture) *verdictFixture {
		neighbor := f.openOtherRelay()
		f.server.CopyClaimFiles(func(content []byte) bool { return neighbor.server.MergeClaimFile(content) == nil })
		return neighbor
	}
	listDuplicate := func(f *verdictFixture) *verdictFixture {
		f.site.Duplicates = memberset.Of(testMember)
		f.syncWithVerdicts(0)
		f.site.Duplicates = nil
		return f
	}
	proveEarlierStart := func(f *verdictFixture) *verdictFixture {
		f.syncWithVerdicts(unprovenIncarnation - 1)
		return f
	}
	disconnectRelay := func(f *verdictFixture) *verdictFixture {
		f.server.Advance(f.now.Add(2 * maxVerdictGap))
		return f
	}
	for name, test := range map[string]struct {
		injectFault   func(*verdictFixture) *verdictFixture
		verdict       receipt.Incarnation
		expectedCount int
	}{
		"proven":                          {keepRelay, unprovenIncarnation, persistedClaimCount},
		"proven after a restart":          {restartRelay, unprovenIncarnation, persistedClaimCount},
		"proven at a neighbor":            {copyToNeighbor, unprovenIncarnation, persistedClaimCount},
		"no verdict":                      {keepRelay, 0, 0},
		"no verdict after a restart":      {restartRelay, 0, 0},
		"no verdict at a neighbor":        {copyToNeighbor, 0, 0},
		"successor":                       {keepRelay, unprovenIncarnation + 1, persistedClaimCount},
		"successor after a duplicate":     {listDuplicate, unprovenIncarnation + 1, 0},
		"successor after a predecessor":   {proveEarlierStart, unprovenIncarnation + 1, 0},
		"successor after a restart":       {restartRelay, unprovenIncarnation + 1, 0},
		"successor after a disconnection": {disconnectRelay, unprovenIncarnation + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVerdictFixture(t)
			f.session = f.server.Open(remoteConnection{f.fixture}, testMember)
			f.confirmSeparately(persistedClaimCount + recentClaimCount)
			f.receive(wire.Receipt{Incarnation: unprovenIncarnation}.Append(nil))
			f.session.Close()
			f.syncWithVerdicts(unprovenIncarnation-1, 0)
			f = test.injectFault(f)
			f.syncWithVerdicts(test.verdict)
			if replayedCount := f.countReplayedClaims(1); replayedCount != test.expectedCount {
				t.Errorf("%d claims were replayed, expected %d", replayedCount, test.expectedCount)
			}
		})
	}
}
