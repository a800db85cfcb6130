package ledger

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

type datedFS struct {
	store.FS
	birthTime int64
}

func (d datedFS) GetBirthTime(name string) (int64, error) {
	_, err := store.ReadFile(d.FS, name)
	return d.birthTime, err
}

func (n *testNode) getFiles() store.FS {
	if n.birthTime == 0 {
		return n.disk
	}
	return datedFS{FS: n.disk, birthTime: n.birthTime}
}

// restartVoters restarts voters whose files have birthTime, and reports whether the ledger continues unattended.
func (c *testCluster) restartVoters(birthTime int64, voters ...*testNode) (hasLeader bool) {
	for _, n := range voters {
		n.cutPower()
		n.birthTime = birthTime
	}
	for _, n := range voters {
		n.startReplica()
	}
	c.runFor(10 * time.Second)
	return c.hasLeader()
}

func (c *testCluster) hasLeader() bool {
	return slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.replica != nil && n.replica.IsLeader() })
}

func TestCopiedFilesOnlyJoinARunningLeader(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	ledgertest.ExpectEqual(t, "leader after the first start with birth times", true, c.restartVoters(1, c.nodes...))
	ledgertest.ExpectEqual(t, "leader after a cold start", true, c.restartVoters(1, c.nodes...))
	for _, n := range c.nodes {
		ledgertest.ExpectEqual(t, "leader after one voter is restored", true, c.restartVoters(2, n))
	}
	ledgertest.ExpectEqual(t, "leader after a cold start of voters that had caught up", true, c.restartVoters(2, c.nodes...))
	ledgertest.ExpectEqual(t, "leader after all voters are restored", false, c.restartVoters(3, c.nodes...))
	ledgertest.ExpectEqual(t, "leader after the next start of those copies", false, c.restartVoters(3, c.nodes...))
	ledgertest.ExpectEqual(t, "continuity", charter.ContinuityUnknown, c.recoverSite(c.nodes...).Continuity)
	ledgertest.ExpectEqual(t, "leader after a cold start of the recovered history", true, c.restartVoters(3, c.nodes...))
}

func TestColdStartWithoutOneOriginalDiskNeedsARecoveryThatLosesNothing(t *testing.T) {
	for name, damageFiles := range map[string]func(*testNode){
		"copied": func(n *testNode) { n.birthTime++ },
		"empty":  func(n *testNode) { n.disk = store.NewMemFS() },
	} {
		for damagedCount, expected := range map[int]charter.Continuity{1: charter.ContinuityMajority, 2: charter.ContinuityUnknown} {
			t.Run(fmt.Sprint(damagedCount, name), func(t *testing.T) {
				c := newTestCluster(t, protocol.Limits{})
				c.restartVoters(1, c.nodes...)
				c.mustCall(&protocol.Request{Operation: &protocol.CloseZone{Zone: "z1", Holder: "door"}})
				c.runFor(time.Second)
				for _, n := range c.nodes {
					n.cutPower()
				}
				for _, n := range c.nodes[:damagedCount] {
					damageFiles(n)
				}
				for _, n := range c.nodes {
					n.startReplica()
				}
				c.runFor(time.Minute)
				ledgertest.ExpectEqual(t, "leader", false, c.hasLeader())
				ledgertest.ExpectEqual(t, "condition", charter.NeedsRecovery, c.surveyNodes(c.nodes).Diagnose().Condition)
				planned := c.recoverSite(c.nodes...)
				ledgertest.ExpectEqual(t, "continuity", expected, planned.Continuity)
				ledgertest.ExpectEqual(t, "voters", 3, len(planned.Voters))
				recovered := c.waitForLeader().replica.state
				ledgertest.ExpectEqual(t, "phase", protocol.PhaseHeld, recovered.Phase.Current)
				ledgertest.ExpectEqual(t, "closure", true, slices.ContainsFunc(recovered.Zones.Zones, func(z zones.Zone) bool { return z.IsClosed() }))
			})
		}
	}
}

func TestCopiedSoleVoterResumesOnlyInARecovery(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	sole := c.nodes[0]
	c.nodes[1].cutPower()
	c.nodes[2].cutPower()
	c.runFor(5 * time.Second)
	c.recoverSite(sole)
	for _, birthTime := range []int64{1, 1, 2} {
		ledgertest.ExpectEqual(t, "IsLeader", birthTime == 1, c.restartVoters(birthTime, sole))
	}
	c.recoverSite(sole)
}

func TestProvenanceFileIsModifiedAlongWithTheLog(t *testing.T) {
	c, directory := newTestCluster(t, protocol.Limits{}), t.TempDir()
	path, backedUpAt := filepath.Join(directory, voterrecord.ProvenanceFileName), time.Unix(1_000_000_000, 0)
	files, err := store.NewOSFS(directory)
	if err = errors.Join(err, os.WriteFile(path, []byte{1}, 0o600), os.Chtimes(path, backedUpAt, backedUpAt)); err != nil {
		t.Fatal(err)
	}
	replica := c.waitForLeader().replica
	replica.config.FS, replica.provenance.hasBirthTime = files, true
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00")})
	c.runFor(2 * provenanceTouchInterval)
	status, err := os.Stat(path)
	if err = errors.Join(err, files.Close()); err != nil {
		t.Fatal(err)
	}
	ledgertest.ExpectEqual(t, "the modification time has changed", true, status.ModTime().After(backedUpAt))
}

// inodeFS gives each new file a later birth time, which a rename keeps.
type inodeFS struct {
	store.FS
	birthTimes    map[string]int64
	lastBirthTime int64
}

func (f *inodeFS) Create(name string) (store.File, error) {
	if f.birthTimes[name] == 0 {
		f.lastBirthTime++
		f.birthTimes[name] = f.lastBirthTime
	}
	return f.FS.Create(name)
}

func (f *inodeFS) Rename(oldName, newName string) error {
	f.birthTimes[newName], f.birthTimes[oldName] = f.birthTimes[oldName], 0
	return f.FS.Rename(oldName, newName)
}

func (f *inodeFS) GetBirthTime(name string) (int64, error) { return f.birthTimes[name], nil }

func TestProvenanceRevealsABackupThatIsRestoredInPlace(t *testing.T) {
	c, files := newTestCluster(t, protocol.Limits{}), &inodeFS{FS: store.NewMemFS(), birthTimes: map[string]int64{}}
	writeErr := voterrecord.WriteProvenance(files)
	backup, readErr := store.ReadFile(files, voterrecord.ProvenanceFileName)
	replica := c.waitForLeader().replica
	replica.config.FS, replica.provenance.hasBirthTime = files, true
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00")})
	c.runFor(2 * provenanceTouchInterval)
	ledgertest.ExpectEqual(t, "isCopy before the restore", false, readProvenance(files).isCopy)
	file, err := files.Create(voterrecord.ProvenanceFileName)
	if err == nil {
		_, err = file.WriteAt(backup, 0)
	}
	if err = errors.Join(writeErr, readErr, err); err != nil {
		t.Fatal(err)
	}
	ledgertest.ExpectEqual(t, "isCopy after the restore", true, readProvenance(files).isCopy)
}

// A release that read this file otherwise would take every disk for a restored copy, and refuse its cold start.
func TestGoldenProvenanceFileNamesItsBirthTime(t *testing.T) {
	const birthTime = 1_800_000_000_123_456_789
	files := &inodeFS{FS: store.NewMemFS(), birthTimes: map[string]int64{"provenance": birthTime}}
	storetest.WriteFile(t, files, "provenance", []byte("\x95\x9a\xbf\xd8\xe9\xce\xb8\xfd\x18"))
	ledgertest.ExpectEqual(t, "isCopy of the original", false, readProvenance(files).isCopy)
	files.birthTimes["provenance"]++
	ledgertest.ExpectEqual(t, "isCopy of a later file", true, readProvenance(files).isCopy)
}
