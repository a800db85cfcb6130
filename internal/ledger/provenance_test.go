package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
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

func TestColdStartFromCopiedFilesCountsAsLostHistory(t *testing.T) {
	c := newTestCluster(t, Limits{})
	restartVoters := func(birthTime int64, restarted ...*testNode) (hasLostHistory bool) {
		for _, n := range restarted {
			n.cutPower()
			n.birthTime = birthTime
		}
		for _, n := range restarted {
			n.startReplica()
		}
		c.runFor(10 * time.Second)
		current := c.waitForLeader().replica.state
		return current.History.LossEpoch == current.Epoch
	}
	expectEqual(t, "loss after the first start with birth times", false, restartVoters(1, c.nodes...))
	expectEqual(t, "loss after a cold start", false, restartVoters(1, c.nodes...))
	for _, n := range c.nodes {
		expectEqual(t, "loss after one voter is restored", false, restartVoters(2, n))
	}
	expectEqual(t, "loss after a cold start of voters that had caught up", false, restartVoters(2, c.nodes...))
	expectEqual(t, "loss after all voters are restored", true, restartVoters(3, c.nodes...))
	expectEqual(t, "loss after the next cold start", false, restartVoters(3, c.nodes...))
}

func TestRestoredBackupOfAnEarlierReleaseCountsAsLostHistory(t *testing.T) {
	restoreBackups := func(hasProvenance bool) (isZoneClosed bool) {
		c, backups := newTestCluster(t, Limits{}), map[*testNode]*store.MemFS{}
		for _, n := range c.nodes {
			n.cutPower()
			n.birthTime = 1
			n.startReplica()
		}
		c.runFor(10 * time.Second)
		for _, n := range c.nodes {
			backups[n] = n.disk.Clone()
			if !hasProvenance {
				expectEqual(t, "error of the removal", nil, backups[n].Remove(provenanceFileName))
			}
		}
		c.mustCall(&Request{Operation: &CloseZone{Zone: "z1", Holder: "door"}})
		for _, n := range c.nodes {
			n.cutPower()
			n.disk, n.birthTime = backups[n], 2
			n.startReplica()
		}
		c.runFor(10 * time.Second)
		return c.waitForLeader().replica.state.Phase.Current == PhaseHeld
	}
	expectEqual(t, "closure of recovery after a backup of this release", true, restoreBackups(true))
	var symptom error
	if !restoreBackups(false) {
		symptom = errors.New("the ledger has lost the closure of z1, and the zone is open")
	}
	knownbug.ExpectFailure(t, "t-ops-7", symptom)
}

func TestColdStartBesideAnUntrustedMajorityCountsAsLostHistory(t *testing.T) {
	for name, damageFiles := range map[string]func(*testNode){
		"copied": func(n *testNode) { n.birthTime++ },
		"empty":  func(n *testNode) { n.disk = store.NewMemFS() },
	} {
		for damagedCount := 1; damagedCount <= 2; damagedCount++ {
			c := newTestCluster(t, Limits{})
			for _, n := range c.nodes {
				n.cutPower()
				n.birthTime = 1
				n.startReplica()
			}
			c.runFor(10 * time.Second)
			for _, n := range c.nodes {
				n.cutPower()
			}
			for _, n := range c.nodes[len(c.nodes)-damagedCount:] {
				damageFiles(n)
			}
			for _, n := range c.nodes {
				n.startReplica()
			}
			c.runFor(10 * time.Second)
			if actual := c.waitForLeader().replica.state.History.LossEpoch != 0; actual != (damagedCount == 2) {
				t.Errorf("with %d %s voters of 3, the declaration of a loss is %t", damagedCount, name, actual)
			}
		}
	}
}

func TestMarkRevealsALostClosureThatWroteNoFeedRecord(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		c := newTestCluster(t, Limits{})
		backups := map[*testNode]*store.MemFS{}
		for _, n := range c.nodes {
			backups[n] = n.disk.Clone()
		}
		c.mustCall(&Request{Operation: &CloseZone{Zone: "z1", Holder: "door"}})
		leader := c.waitForLeader()
		mark, _ := leader.replica.GetMark(leader.getTime())
		expectEqual(t, "head of the feed", 0, mark.Head)
		for _, n := range c.nodes {
			n.cutPower()
			if isRestored {
				n.disk = backups[n]
			}
			n.startReplica()
		}
		c.mustCall(&Request{Operation: &mark})
		expectEqual(t, "is held", isRestored, c.waitForLeader().replica.state.Phase.Current == PhaseHeld)
	}
}

func TestCopiedSoleVoterResumesOnlyInAForcedRecovery(t *testing.T) {
	c := newTestCluster(t, Limits{})
	sole := c.nodes[0]
	c.nodes[1].cutPower()
	c.nodes[2].cutPower()
	c.runFor(5 * time.Second)
	sole.submitRequest(&Request{Operation: &Recover{}})
	c.waitForLeader()
	for _, birthTime := range []int64{1, 1, 2} {
		sole.cutPower()
		sole.birthTime = birthTime
		sole.startReplica()
		c.runFor(10 * time.Second)
		expectEqual(t, "IsLeader", birthTime == 1, sole.replica.IsLeader())
	}
	sole.submitRequest(&Request{Operation: &Recover{}})
	c.waitForLeader()
}

func TestProvenanceFileIsModifiedAlongWithTheLog(t *testing.T) {
	c, directory := newTestCluster(t, Limits{}), t.TempDir()
	path, backedUpAt := filepath.Join(directory, provenanceFileName), time.Unix(1_000_000_000, 0)
	files, err := store.NewOSFS(directory)
	if err = errors.Join(err, os.WriteFile(path, []byte{1}, 0o600), os.Chtimes(path, backedUpAt, backedUpAt)); err != nil {
		t.Fatal(err)
	}
	replica := c.waitForLeader().replica
	replica.config.FS, replica.provenance.hasBirthTime = files, true
	c.mustCall(&Request{Operation: newPublish("site=s00")})
	c.runFor(2 * provenanceTouchInterval)
	status, err := os.Stat(path)
	if err = errors.Join(err, files.Close()); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "the modification time has changed", true, status.ModTime().After(backedUpAt))
}

func TestColdStartFromCopiedFilesWaitsForANewerRoster(t *testing.T) {
	c := newTestCluster(t, Limits{})
	for _, birthTime := range []int64{1, 1, 2} {
		for _, n := range c.nodes {
			n.cutPower()
			n.birthTime = birthTime
			n.startReplica()
			n.replica.DelayFirstBoot(n.getTime().Add(2 * time.Second))
		}
		c.runFor(time.Second)
		leader, _ := c.nodes[0].replica.Leader()
		expectEqual(t, "a voter leads after 1 s", birthTime == 1, leader != "")
		c.runFor(10 * time.Second)
		c.waitForLeader()
	}
}

func TestMarkRevealsARestoredLedgerWithoutGenesisSettings(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		c := startTestCluster(t, Limits{}, roster.Settings{})
		backups := map[*testNode]*store.MemFS{}
		for _, n := range c.nodes {
			backups[n] = n.disk.Clone()
		}
		c.mustCall(&Request{Operation: &RevokeToken{ID: "leaked"}})
		leader := c.waitForLeader()
		mark, _ := leader.replica.GetMark(leader.getTime())
		for _, n := range c.nodes {
			n.cutPower()
			if isRestored {
				n.disk = backups[n]
			}
			n.startReplica()
		}
		c.mustCall(&Request{Operation: &mark})
		c.runFor(2 * time.Second)
		if actual := c.waitForLeader().replica.state.Phase.Current == PhaseHeld; actual != isRestored {
			t.Errorf("with restored=%t, the closure of recovery is %t", isRestored, actual)
		}
	}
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
	c, files := newTestCluster(t, Limits{}), &inodeFS{FS: store.NewMemFS(), birthTimes: map[string]int64{}}
	writeErr := writeProvenance(files)
	backup, readErr := store.ReadFile(files, provenanceFileName)
	replica := c.waitForLeader().replica
	replica.config.FS, replica.provenance.hasBirthTime = files, true
	c.mustCall(&Request{Operation: newPublish("site=s00")})
	c.runFor(2 * provenanceTouchInterval)
	expectEqual(t, "isCopy before the restore", false, readProvenance(files).isCopy)
	file, err := files.Create(provenanceFileName)
	if err == nil {
		_, err = file.WriteAt(backup, 0)
	}
	if err = errors.Join(writeErr, readErr, err); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "isCopy after the restore", true, readProvenance(files).isCopy)
}
