package consensus

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/storage/store"
)

var (
	seedCount  = flag.Uint64("consensus.seeds", 24, "number of seeds of TestRandomFaults")
	replaySeed = flag.Uint64("consensus.seed", 0, "run only this seed of TestRandomFaults, with logs")
)

// faultInjector injects random faults within the fault model.
type faultInjector struct {
	*cluster
	// damaged holds the nodes that lost data and are not admitted voters again.
	damaged []*node
	// backups holds older disks, by node name.
	backups map[string][]*store.MemFS
	// hasGrown means that a group with fewer genesis voters has had three.
	hasGrown bool
}

func TestRandomFaults(t *testing.T) {
	testtier.SkipUnlessLong(t)
	first, last := uint64(1), *seedCount
	if *replaySeed != 0 {
		first, last = *replaySeed, *replaySeed
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

// A voter is demoted after two heartbeats, so that most faults meet a change of the quorum.
func TestRandomFaultsWithDemotions(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for seed := cmp.Or(*replaySeed, 1); seed <= cmp.Or(*replaySeed, *seedCount); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := drawClusterOptions(seed)
			options.maxSilentTickCount = 2
			runFaultsOnCluster(t, options)
		})
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	for seed := uint64(1); seed <= 2; seed++ {
		if first, second := runRandomFaults(t, seed), runRandomFaults(t, seed); first != second {
			t.Errorf("seed %d gave traces %08x and %08x", seed, first, second)
		}
	}
}

func pickOne[Element any](random *rand.Rand, choices ...Element) Element {
	return choices[random.IntN(len(choices))]
}

// runRandomFaults checks safety under faults, and then convergence without them. It returns the trace.
func runRandomFaults(t *testing.T, seed uint64) uint32 {
	return runFaultsOnCluster(t, drawClusterOptions(seed))
}

func runFaultsOnCluster(t *testing.T, options clusterOptions) uint32 {
	defer func() {
		if cause := recover(); cause != nil || t.Failed() {
			t.Logf("replay: go test ./internal/ledger/consensus -run TestRandomFaults -v -consensus.seed %d", options.seed)
			if cause != nil {
				panic(cause)
			}
		}
	}()
	f := &faultInjector{cluster: startCluster(t, options), backups: map[string][]*store.MemFS{}}
	stopLoad := f.startLoad(40*time.Millisecond, 200)
	meanGap := pickOne(f.random, 50*time.Millisecond, 300*time.Millisecond, time.Second)
	for range 40 {
		f.runFor(f.drawDuration(2 * meanGap))
		f.injectFault()
	}
	f.repairAll()
	f.lossRate, f.duplicationRate, f.delayRate = 0, 0, 0
	f.runFor(5 * time.Second)
	stopLoad()
	f.recoverIfNeeded()
	f.waitUntilConverged(40 * time.Second)
	f.runFor(time.Second)
	f.waitUntilConverged(10 * time.Second)
	return f.trace
}

func drawClusterOptions(seed uint64) clusterOptions {
	random := rand.New(newSource(^seed))
	options := clusterOptions{
		seed: seed, voterCount: pickOne(random, 1, 2, 3, 3, 3, 3, 4, 5, 5, 5),
		oneWayDelay:            pickOne(random, 200*time.Microsecond, 2*time.Millisecond, 25*time.Millisecond),
		jobDuration:            pickOne(random, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond),
		snapshotThresholdBytes: pickOne(random, 1<<10, 16<<10, 1<<20),
		stateBytes:             pickOne(random, 0, 0, 0, chunkBytes+1),
	}
	options.remoteCount = random.IntN(options.voterCount)
	options.spareCount = pickOne(random, 0, 0, max(2, 5-options.voterCount))
	return options
}

func (f *faultInjector) injectFault() {
	f.damaged = slices.DeleteFunc(f.damaged, func(n *node) bool {
		return n.group != nil && n.group.replica.isVoter() && n.group.replica.applied.index >= n.group.replica.identity.resumptionIndex
	})
	target := pickOne(f.random, f.nodes...)
	if leader := f.findLeader(); leader != nil && f.random.IntN(3) == 0 {
		target = leader
	}
	f.backups[target.name] = append(f.backups[target.name], target.disk.Crash(f.source))
	faults := []func(*node){
		f.disturbNetwork, f.restartAll, f.damageDisk, f.damageDisk, f.damageDisk, f.partitionRandomly, f.partitionRandomly, f.pauseNode, f.pauseNode,
		f.togglePower, f.togglePower, (*node).restartGroup, (*node).restartGroup, f.degradeDisk, f.changeVoters, f.changeVoters,
		f.reportUnreachable, func(*node) { f.recoverIfNeeded() }, func(*node) { f.repairAll() }, func(*node) { f.repairAll() }, func(*node) { f.repairAll() },
	}
	index := f.random.IntN(len(faults))
	if *replaySeed != 0 {
		f.t.Logf("%s: fault %d on %s", time.Duration(f.now), index, target.name)
	}
	faults[index](target)
}

func (f *faultInjector) repairAll() {
	f.isBlocked = nil
	for _, n := range f.nodes {
		n.jobDuration = f.options.jobDuration
		n.disk.SetSyncError(nil)
		n.disk.SetWriteError(nil)
		if n.group == nil {
			n.startGroup()
		}
	}
}

func (f *faultInjector) disturbNetwork(*node) {
	f.lossRate = pickOne(f.random, 0, 0.02, 0.2)
	f.duplicationRate = pickOne(f.random, 0, 0.1)
	f.delayRate = pickOne(f.random, 0, 0.001, 0.05)
}

func (f *faultInjector) partitionRandomly(target *node) {
	switch other := pickOne(f.random, f.nodes...); f.random.IntN(4) {
	case 0:
		f.partitionNetwork(target)
	case 1:
		f.partitionNetwork(target, other)
	case 2:
		f.isBlocked = func(from, _ *node, _ []byte) bool { return from == target }
	default:
		f.isBlocked = func(from, to *node, _ []byte) bool {
			return from == target && to == other || from == other && to == target
		}
	}
}

func (f *faultInjector) pauseNode(target *node) { target.pauseFor(f.drawDuration(3 * time.Second)) }

func (f *faultInjector) togglePower(target *node) {
	if target.group == nil {
		target.startGroup()
	} else {
		target.cutPower()
	}
}

func (f *faultInjector) restartAll(*node) {
	for _, n := range f.nodes {
		n.restartGroup()
	}
}

func (f *faultInjector) degradeDisk(target *node) {
	switch choice := f.random.IntN(3); {
	case target.group == nil:
	case choice == 0:
		target.disk.SetSyncError(syscall.EIO)
	case choice == 1:
		target.disk.SetWriteError(syscall.ENOSPC)
	default:
		target.jobDuration = 500 * time.Millisecond
	}
}

func (f *faultInjector) reportUnreachable(target *node) {
	for _, n := range f.listOthers(target) {
		if n.isRunning() {
			n.group.HandleUnreachable(n.getTime(), target.name)
			n.advanceGroup()
		}
	}
}

// damageDisk restarts a node with an empty, old or corrupt disk.
func (f *faultInjector) damageDisk(target *node) {
	if !slices.Contains(f.damaged, target) {
		limit := min(f.options.voterCount-1, 1)
		if f.options.voterCount == 5 && f.options.spareCount == 0 {
			limit = 2
		} else if leader := f.findLeader(); f.hasGrown || leader != nil && len(leader.group.Voters()) >= 3 {
			limit, f.hasGrown = 1, true
		}
		if len(f.damaged) >= limit {
			return
		}
		f.damaged = append(f.damaged, target)
	}
	target.cutPower()
	switch f.random.IntN(3) {
	case 0:
		target.restartWithDisk(store.NewMemFS())
	case 1:
		target.restartWithDisk(pickOne(f.random, f.backups[target.name]...).Clone())
	default:
		if names, _ := target.disk.List(); len(names) > 0 {
			f.corruptFile(target.disk, pickOne(f.random, names...))
		}
		target.startGroup()
	}
}

// corruptFile inverts one byte among the first 16 KiB of a file.
func (c *cluster) corruptFile(disk *store.MemFS, name string) {
	for _, n := range c.nodes {
		n.mayLoseEntries = n.mayLoseEntries || n.disk == disk
	}
	file, err := disk.Open(name)
	if err != nil {
		c.failf("open %s: %v", name, err)
	}
	if size, _ := file.Size(); size > 0 {
		var data [1]byte
		offset := c.random.Int64N(min(size, 16<<10))
		_, _ = file.ReadAt(data[:], offset)
		_, _ = file.WriteAt([]byte{^data[0]}, offset)
		_ = file.Sync()
	}
}

// recoverIfNeeded acts as an operator does if every node runs, none leads, and a cold start lacks an original disk.
// Every node takes part, so the recovery must lose nothing.
func (f *faultInjector) recoverIfNeeded() {
	isUnfit := func(n *node) bool {
		return !n.isRunning() || n.group.IsLeader() || !n.group.replica.isStorageUsable(n.getTime())
	}
	if slices.ContainsFunc(f.nodes, isUnfit) {
		return
	}
	var voters []*node
	for _, voter := range findBestLog(f.nodes).group.ListColdStartVoters() {
		voters = append(voters, f.findNode(voter.Name))
	}
	if slices.ContainsFunc(voters, func(n *node) bool { return !n.group.statuses.isEligible() }) {
		f.recoverHistory(f.nodes...)
	}
}

func (f *faultInjector) changeVoters(*node) {
	leader := f.findLeader()
	if leader == nil || f.options.spareCount == 0 {
		return
	}
	var voters []Voter
	for _, index := range f.random.Perm(len(f.nodes))[:pickOne(f.random, 3, 3, 5)] {
		voters = append(voters, Voter{Name: f.nodes[index].name, IsRemote: f.random.IntN(4) == 0})
	}
	_ = leader.proposeVoters(voters) // A refused proposal changes nothing.
}
