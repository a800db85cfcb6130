package consensus

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// cluster runs groups on a virtual clock, network and disks.
type cluster struct {
	t       *testing.T
	options clusterOptions
	source  *rand.ChaCha8
	random  *rand.Rand
	now     monotonic.Time
	events  eventQueue
	// eventCount orders events of the same time.
	eventCount uint64
	nodes      []*node
	genesis    []Voter

	// isBlocked reports whether a message is dropped. It may be nil.
	isBlocked func(from, to *node, data []byte) bool
	// The probabilities that a message is lost, duplicated, or delayed by seconds.
	lossRate, duplicationRate, delayRate float64

	history appliedSequence
	// recoveryCount is the number of histories after the first.
	recoveryCount int
	// trace is a checksum of every message and its time.
	trace uint32
}

type clusterOptions struct {
	seed uint64
	// The first voterCount nodes are the genesis voters, and the last remoteCount of those are remote.
	voterCount, remoteCount, spareCount int
	// The defaults are a LAN and a fast disk.
	oneWayDelay, jobDuration time.Duration
	snapshotThresholdBytes   int
	// stateBytes is the padding of a snapshot.
	stateBytes int
	// maxSilentTickCount, unless 0, replaces demotionTickCount.
	maxSilentTickCount int
}

// node is a machine. Its group is nil while it is down.
type node struct {
	cluster *cluster
	name    string
	disk    *store.MemFS
	group   *Group
	machine *testMachine
	// mayLoseEntries means that the test has corrupted or replaced the disk.
	mayLoseEntries bool
	// charter is what the owner of the group has read from the disk.
	charter testCharter
	// rosterVoters is the latest voter set that the node has applied, as of rosterVersion entries. It outlasts the disk.
	rosterVoters  []Voter
	rosterVersion int
	rosterIndex   uint64
	// clockOffset makes the clocks of runs incomparable.
	clockOffset time.Duration
	wakeAt      monotonic.Time
	pausedUntil monotonic.Time
	jobDuration time.Duration
	// bytesPerSecond throttles what the node sends, unless it is 0.
	bytesPerSecond int
	sendQueueEnd   monotonic.Time
}

type event struct {
	at     monotonic.Time
	number uint64
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func newSource(seed uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	return rand.NewChaCha8(key)
}

// startCluster starts every node on an empty disk, and gives the genesis voters the first charter.
func startCluster(t *testing.T, options clusterOptions) *cluster {
	if options.oneWayDelay == 0 {
		options.oneWayDelay = 200 * time.Microsecond
	}
	if options.jobDuration == 0 {
		options.jobDuration = time.Millisecond
	}
	c := &cluster{t: t, options: options, source: newSource(options.seed), now: 1}
	c.random = rand.New(c.source)
	for i := range options.voterCount + options.spareCount {
		n := &node{cluster: c, name: fmt.Sprintf("n%d", i), disk: store.NewMemFS(), jobDuration: options.jobDuration}
		c.nodes = append(c.nodes, n)
		if i < options.voterCount {
			c.genesis = append(c.genesis, Voter{Name: n.name, IsRemote: i >= options.voterCount-options.remoteCount})
		}
	}
	for i, n := range c.nodes {
		if i < options.voterCount {
			n.writeCharter(testCharter{Number: 1, IsEligible: true, Founding: &Founding{Voters: c.genesis, Data: []byte("start")}})
		}
		n.startGroup()
	}
	return c
}

func (c *cluster) failf(format string, arguments ...any) {
	c.t.Helper()
	for _, n := range c.nodes {
		if g := n.group; g != nil {
			c.t.Logf("%s: id %d lineage %d %s %+v members %+v", n.name, g.replica.identity.id, g.replica.identity.lineage,
				g.replica.role, g.statuses.buildStatus(n.getTime()), g.replica.getMembers())
		}
	}
	c.t.Fatalf("seed %d at %s: %s", c.options.seed, time.Duration(c.now), fmt.Sprintf(format, arguments...))
}

func (c *cluster) scheduleEvent(at monotonic.Time, run func()) {
	c.eventCount++
	heap.Push(&c.events, event{at: at, number: c.eventCount, run: run})
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

// runUntil runs until isDone, which may be nil, holds or the timeout passes, and reports whether it held.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := c.now.Add(timeout)
	for isDone == nil || !isDone() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.run()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, nil) }

// waitUntil fails the test unless isDone holds within the timeout, and returns the elapsed virtual time.
func (c *cluster) waitUntil(description string, timeout time.Duration, isDone func() bool) time.Duration {
	c.t.Helper()
	startedAt := c.now
	if !c.runUntil(timeout, isDone) {
		c.failf("timeout of %s while waiting until %s", timeout, description)
	}
	return c.now.Sub(startedAt)
}

// findLeader returns the running, serving leader of the highest term, or nil.
func (c *cluster) findLeader() (leader *node) {
	for _, n := range c.nodes {
		if n.isRunning() && n.group.IsLeader() && (leader == nil || n.group.storage.term > leader.group.storage.term) {
			leader = n
		}
	}
	return leader
}

func (c *cluster) findNode(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })]
}

func (c *cluster) listOthers(excludedNodes ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(excludedNodes, n) })
}

// waitUntilConverged waits until the desired voters are admitted and hold the whole history, and returns the leader.
func (c *cluster) waitUntilConverged(timeout time.Duration) *node {
	c.t.Helper()
	c.waitUntil("the voters converge", timeout, func() bool {
		leader := c.findLeader()
		if leader == nil || !slices.Equal(leader.group.Voters(), leader.machine.state.voters) {
			return false
		}
		return !slices.ContainsFunc(leader.machine.state.voters, func(voter Voter) bool {
			n := c.findNode(voter.Name)
			return !n.isRunning() || !n.group.replica.isVoter() || n.machine.state.count != len(c.history.records) ||
				n.machine.state.hash != leader.machine.state.hash
		})
	})
	return c.findLeader()
}

// commitEntries proposes count values through the leader, and waits until it has applied them.
func (c *cluster) commitEntries(count int) {
	c.t.Helper()
	leader := c.findLeader()
	expected := leader.machine.state.count + count
	for range count {
		if err := leader.proposeEntry(100); err != nil {
			c.failf("propose: %v", err)
		}
	}
	c.waitUntil("the proposals are applied", 5*time.Second, func() bool { return leader.machine.state.count >= expected })
}

// startLoad sends a proposal and a read to each node that claims to lead, until the returned function is called.
func (c *cluster) startLoad(meanInterval time.Duration, proposalBytes int) (stop func()) {
	isStopped := false
	var sendRequests func()
	sendRequests = func() {
		for _, n := range c.nodes {
			if !isStopped && n.isRunning() && n.group.IsLeader() {
				_ = n.proposeEntry(proposalBytes) // A full queue sheds load.
				n.startRead(func(error) {})
			}
		}
		if !isStopped {
			c.scheduleEvent(c.now.Add(c.drawDuration(2*meanInterval)), sendRequests)
		}
	}
	sendRequests()
	return func() { isStopped = true }
}

// partitionNetwork drops the messages between side and the other nodes.
func (c *cluster) partitionNetwork(side ...*node) {
	c.isBlocked = func(from, to *node, _ []byte) bool { return slices.Contains(side, from) != slices.Contains(side, to) }
}

func (c *cluster) transmitMessage(from, to *node, data []byte) {
	c.trace = crc32.Update(c.trace^uint32(c.now), castagnoliTable, data)
	if c.isBlocked != nil && c.isBlocked(from, to, data) || c.random.Float64() < c.lossRate {
		return
	}
	sentAt, number := c.now, from.charter.Number
	if from.bytesPerSecond > 0 {
		sentAt = max(c.now, from.sendQueueEnd).Add(time.Duration(len(data)) * time.Second / time.Duration(from.bytesPerSecond))
		from.sendQueueEnd = sentAt
	}
	for isCopyDue := true; isCopyDue; isCopyDue = c.random.Float64() < c.duplicationRate {
		delay := c.options.oneWayDelay
		if c.delayRate > 0 {
			delay += c.drawDuration(2 * delay)
		}
		if c.random.Float64() < c.delayRate {
			delay += c.drawDuration(5 * time.Second)
		}
		c.scheduleEvent(sentAt.Add(delay), func() {
			if to.group != nil && to.charter.Number == number {
				to.receiveMessage(from, data)
			}
		})
	}
}

func (n *node) getTime() monotonic.Time { return n.cluster.now.Add(n.clockOffset) }

func (n *node) isRunning() bool { return n.group != nil && n.cluster.now >= n.pausedUntil }

func (n *node) startGroup() {
	c := n.cluster
	n.clockOffset, n.pausedUntil, n.wakeAt = c.drawDuration(time.Hour)-time.Duration(c.now)+1, 0, monotonic.Never
	machine := &testMachine{node: n, state: machineState{voters: c.genesis}}
	n.machine, n.charter = machine, n.readCharter()
	number := n.charter.Number
	group, err := Open(n.getTime(), Config{
		Self: n.name, Voters: c.genesis, StateMachine: machine, FS: n.disk, Random: newSource(c.random.Uint64()),
		SnapshotThresholdBytes: c.options.snapshotThresholdBytes, Logger: n.newLogger(), History: number, Founding: n.charter.Founding,
		Send: func(name string, _ bool, data []byte) { c.transmitMessage(n, c.findNode(name), slices.Clone(data)) },
		Submit: func(work job.Job) {
			n.scheduleInRun(machine, n.jobDuration/2+c.drawDuration(n.jobDuration/2), func() {
				work.Run()
				n.scheduleInRun(machine, n.jobDuration/4, func() { work.Finish(n.getTime()) })
			})
		},
	})
	if err != nil {
		c.failf("open %s: %v", n.name, err)
	}
	n.group = group
	if count := c.options.maxSilentTickCount; count > 0 {
		group.reconfigurer.maxSilentTickCount = count
		mustSucceed(group.SetDesiredVoters(machine.state.voters))
	}
	group.SetRosterVoters(n.rosterVoters)
	if group.HasLostEntries() && !n.mayLoseEntries {
		c.failf("%s reports lost entries on an intact disk", n.name)
	}
	n.distrustOutgrownLog()
	group.SetEligible(n.charter.IsEligible)
	n.advanceGroup()
}

func (n *node) newLogger() *slog.Logger {
	if *replaySeed == 0 {
		return nil
	}
	return slog.New(slog.NewTextHandler(n.cluster.t.Output(), &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(n.name, time.Duration(n.cluster.now))
			}
			return attribute
		},
	}))
}

// scheduleInRun runs an event in the core of the run that machine belongs to, after any pause.
func (n *node) scheduleInRun(machine *testMachine, delay time.Duration, run func()) {
	c := n.cluster
	c.scheduleEvent(c.now.Add(delay), func() {
		switch {
		case n.group == nil || n.machine != machine:
		case !n.isRunning():
			n.scheduleInRun(machine, n.pausedUntil.Sub(c.now), run)
		case c.delayRate > 0 && c.random.IntN(3) == 0:
			// Further events may reach the group before its next Advance.
			run()
			n.scheduleInRun(machine, c.drawDuration(c.options.oneWayDelay), func() {})
		default:
			run()
			n.advanceGroup()
		}
	})
}

func (n *node) receiveMessage(from *node, data []byte) {
	n.scheduleInRun(n.machine, 0, func() {
		if err := n.group.HandleMessage(n.getTime(), from.name, data); err != nil {
			n.cluster.failf("%s: %v", n.name, err)
		}
	})
}

func (n *node) advanceGroup() {
	if !n.isRunning() {
		return
	}
	c, now := n.cluster, n.getTime()
	deadline := n.group.Advance(now)
	c.history.checkCurrentAt(n)
	n.updateEligibility()
	if wakeAt := c.now.Add(max(min(deadline.Sub(now), time.Hour), 10*time.Microsecond)); wakeAt < n.wakeAt {
		n.wakeAt = wakeAt
		n.scheduleInRun(n.machine, wakeAt.Sub(c.now), func() {
			if n.wakeAt == wakeAt {
				n.wakeAt = monotonic.Never
			}
		})
	}
}

// cutPower cuts the power.
func (n *node) cutPower() { n.group, n.disk = nil, n.disk.Crash(n.cluster.source) }

func (n *node) restartWithDisk(disk *store.MemFS) {
	n.disk, n.mayLoseEntries = disk, true
	n.startGroup()
}

func (n *node) restartGroup() {
	n.cutPower()
	n.startGroup()
}

func (n *node) pauseFor(duration time.Duration) {
	n.pausedUntil = max(n.pausedUntil, n.cluster.now.Add(duration))
}

func (n *node) proposeEntry(size int) error {
	data := binary.LittleEndian.AppendUint64([]byte{commandValue}, n.cluster.random.Uint64())
	defer n.advanceGroup()
	return n.group.Propose(append(data, make([]byte, size)...))
}

func (n *node) proposeVoters(voters []Voter) error {
	defer n.advanceGroup()
	return n.group.Propose(appendMembership([]byte{commandVoters}, newMembership(voters)))
}

// startRead checks that a successful read sees every entry that any node had applied when it began.
func (n *node) startRead(done func(error)) {
	expected, machine := len(n.cluster.history.selectHistory(n).records), n.machine
	n.group.Read(n.getTime(), func(_ monotonic.Time, err error) {
		if err == nil && machine.state.count < expected && !n.cluster.history.isSuspended {
			n.cluster.failf("%s read %d entries, expected at least %d", n.name, machine.state.count, expected)
		}
		done(err)
	})
	n.advanceGroup()
}
