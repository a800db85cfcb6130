package relay

import (
	"maps"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const persistedClaimCount = 100

type memoryClaimFiles map[string][]byte

func (m memoryClaimFiles) Put(name string, content []byte) { m[name] = content }
func (m memoryClaimFiles) Delete(name string)              { delete(m, name) }

func newClaimStoreFixture(t *testing.T) (*fixture, *roster.Roster) {
	f, site := newFixture(t), &roster.Roster{Site: testSite, Members: make([]roster.Member, testMember+1)}
	site.Members[testMember].Name, site.Members[testMember].PublicKey[0] = "robot", 1
	f.server.config.GetRoster = func() *roster.Roster { return site }
	return f, site
}

// restartWithClaimFiles returns a relay that has the files of an earlier start, and no message yet.
func restartWithClaimFiles(t *testing.T) (*fixture, *roster.Roster, memoryClaimFiles) {
	earlier, _ := newClaimStoreFixture(t)
	earlier.confirmSeparately(persistedClaimCount + recentClaimCount)
	files := memoryClaimFiles{}
	earlier.server.SyncClaimFiles(files)
	f, site := newClaimStoreFixture(t)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		storetest.Require(t, f.server.RestoreClaimFile(files[name]))
	}
	f.server.SyncClaimFiles(files)
	for range persistedClaimCount + recentClaimCount {
		f.publishClosures(testMember)
	}
	return f, site, files
}

func TestOldClaimsOutlastARestartOfTheRelayUntilTheirPurge(t *testing.T) {
	f, _, files := restartWithClaimFiles(t)
	f.server.SyncClaimFiles(files)
	if replayedCount := f.countReplayedClaims(1); replayedCount != persistedClaimCount {
		t.Errorf("%d claims were replayed, expected %d", replayedCount, persistedClaimCount)
	}
	for sequence := range persistedClaimCount {
		f.expire(sequence + 1)
	}
	f.purge()
	if f.server.SyncClaimFiles(files); len(files) != 0 {
		t.Errorf("%d files remain after the purge", len(files))
	}
}

func TestStoredClaimsOfADuplicateOrReplacedMemberAreDropped(t *testing.T) {
	for name, changeRoster := range map[string]func(*roster.Roster){
		"duplicate": func(site *roster.Roster) { site.Duplicates = memberset.Of(testMember) },
		"replaced":  func(site *roster.Roster) { site.Members[testMember].PublicKey[0] = 2 },
	} {
		f, site, files := restartWithClaimFiles(t)
		changeRoster(site)
		f.server.SyncClaimFiles(files)
		if replayedCount := f.countReplayedClaims(1); replayedCount != 0 {
			t.Errorf("%d claims of a %s member were replayed", replayedCount, name)
		}
	}
}

// A released C leaf has forgotten the first of 9 confirmed runs that skipped ones separate.
func TestNeighborRepeatsTheClaimThatACLeafHasForgotten(t *testing.T) {
	const runCount = 9
	lost, _ := newClaimStoreFixture(t)
	lost.confirmSeparately(runCount)
	for keyByte, isRepeated := range map[byte]bool{1: true, 2: false} {
		f, site := newClaimStoreFixture(t)
		site.Members[testMember].PublicKey[0] = keyByte
		f.publishClosures(slices.Repeat([]memberset.Index{testMember}, runCount)...)
		for _, file := range lost.server.claimStore.files {
			storetest.Require(t, f.server.MergeClaimFile(file.encode()))
		}
		files := memoryClaimFiles{}
		f.server.SyncClaimFiles(files)
		if actual := f.countReplayedClaims(1) > 0 && f.reportedClaims[0].First == 1 && len(files) > 0; actual != isRepeated {
			t.Errorf("with key byte %d, the first claim is stored and repeated: %t, expected %t", keyByte, actual, isRepeated)
		}
	}
}
