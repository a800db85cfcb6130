package ledger

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestStartWithoutAnIDDoesNotOvertakeADelayedBinding(t *testing.T) {
	for name, isBindingRepeated := range map[string]bool{"the robot repeats its request": true, "the robot is downgraded": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Limits{})
			c.restartAll(time.Second)
			leader := c.waitForLeader().replica
			c.expectRegistration(10, firstAddress, false)
			c.expectRegistration(identity.NoMachineID, secondAddress, false)
			c.runFor(witnessTimeout + time.Second)
			c.expectRegistration(identity.NoMachineID, secondAddress, false)
			if isBindingRepeated {
				c.expectRegistration(10, firstAddress, true)
				expectEqual(t, "bound ID", uint64(10), leader.state.members.states[robot0].Machine.ID)
			}
			c.runFor(duplicateTimeout)
			c.expectRegistration(identity.NoMachineID, secondAddress, !isBindingRepeated)
		})
	}
}

func TestKnownRobotWithoutAnIDDoesNotWaitForADelayedCopy(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
	c.restartAll(time.Second)
	c.waitForLeader()
	c.expectRegistration(20, secondAddress, false)
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
}

func TestDelayedBindingGoesToTheMachineThatAskedFirst(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.restartAll(time.Second)
	leader := c.waitForLeader().replica
	c.expectRegistration(10, firstAddress, false)
	c.expectRegistration(20, secondAddress, false)
	c.runFor(witnessTimeout + time.Second)
	c.callLeader(&Request{Operation: &Register{
		Member: robot0, Nonce: 1 << 20, Expected: leader.state.members.states[robot0].Incarnation,
		Address: netip.MustParseAddrPort(secondAddress), Capabilities: identity.Capabilities{MachineID: 20},
	}})
	var symptom error
	if leader.state.members.states[robot0].Machine.ID == 20 {
		symptom = errors.New("the copy, which repeats its request first, binds the key")
	}
	knownbug.ExpectFailure(t, "t-b22-1", symptom)
}

// tryRegistration returns the incarnation that the leader assigns to robot0, or 0 if it refuses the machine.
func (c *testCluster) tryRegistration(machineID uint64, address string) receipt.Incarnation {
	c.t.Helper()
	response := c.callLeader(&Request{Operation: &Register{
		Member: robot0, Nonce: c.random.Uint64(), Expected: c.waitForLeader().replica.state.members.states[robot0].Incarnation,
		Address: netip.MustParseAddrPort(address), Capabilities: identity.Capabilities{MachineID: machineID},
	}}).getLast()
	if response.Err != nil && response.Err.Parameter == MachineIDParameter {
		return 0
	}
	expectEqual(c.t, "the registration is accepted", true, response.Registered != nil && response.Registered.Accepted)
	return response.Registered.Incarnation
}

// reportStarts reports sightings of starts for duration, as a relay does.
func (c *testCluster) reportStarts(duration time.Duration, starts ...receipt.Start) {
	c.t.Helper()
	period := SightingPeriod{Starts: starts}
	for range duration / StartReportInterval {
		if since := c.mustCall(&Request{Operation: &FeedWitness{Starts: &StartReport{Periods: []SightingPeriod{period}}}}).Time; since != (Time{}) {
			period.Since = since
		}
		c.runFor(StartReportInterval)
	}
}

// checkCopyWithoutAnID lets a copy without an ID ask for the robot's key after all voters have lost their disks, once prepare has run.
// The robot then registers, runs beside the copy, and is paused. It returns an error if the copy then counts as the only machine.
func checkCopyWithoutAnID(t *testing.T, prepare func(*testCluster)) error {
	c := newTestCluster(t, Limits{})
	c.restartFromDisks(createEmptyDisk)
	prepare(c)
	copyStart := receipt.Start{Member: robot0, Incarnation: c.tryRegistration(identity.NoMachineID, secondAddress), Address: netip.MustParseAddrPort(secondAddress)}
	c.expectRegistration(10, firstAddress, false)
	c.runFor(witnessTimeout)
	robotStart := receipt.Start{Member: robot0, Incarnation: c.tryRegistration(10, firstAddress), Address: netip.MustParseAddrPort(firstAddress)}
	expectEqual(t, "the robot is registered", true, robotStart.Incarnation != 0)
	if copyStart.Incarnation == 0 {
		c.expectRegistration(identity.NoMachineID, secondAddress, false)
		return nil
	}
	c.reportStarts(2*duplicateTimeout, robotStart, copyStart)
	expectEqual(t, "duplicate count while both machines run", 1, len(c.getHealth().Duplicates))
	c.reportStarts(2*duplicateTimeout, copyStart)
	if len(c.getHealth().Duplicates) == 0 && c.waitForLeader().replica.state.members.states[robot0].Incarnation == copyStart.Incarnation {
		return errors.New("the duplicate ends for the copy while the robot is paused")
	}
	return nil
}

func TestCopyWithoutAnIDThatStartsWithTheRobotIsNotTheOriginal(t *testing.T) {
	requestBinding := func(c *testCluster) { c.expectRegistration(10, firstAddress, false) }
	if err := checkCopyWithoutAnID(t, requestBinding); err != nil {
		t.Fatalf("although one leader gets the robot's request first: %v", err)
	}
	t.Run("the leader gets the copy's request first", func(t *testing.T) {
		knownbug.ExpectFailure(t, "t-b22-1", checkCopyWithoutAnID(t, func(*testCluster) {}))
	})
	t.Run("the leader changes after the robot's request", func(t *testing.T) {
		knownbug.ExpectFailure(t, "t-b22-1", checkCopyWithoutAnID(t, func(c *testCluster) {
			requestBinding(c)
			leader := c.waitForLeader()
			leader.cutPower()
			leader.startReplica()
		}))
	})
}

// newFixtureWithBoundCopy returns an empty ledger in which machine 20 has registered robot0 as incarnation.
func newFixtureWithBoundCopy(t *testing.T, incarnation receipt.Incarnation) *fixture {
	f := newFixture(t)
	f.enableLapsing()
	f.members.states[robot0] = memberState{LostIncarnation: incarnation - 1}
	f.registerIncarnation(&Register{Member: robot0, Nonce: 1, Address: netip.MustParseAddrPort(secondAddress), Capabilities: identity.Capabilities{MachineID: 20}})
	expectEqual(t, "binding of the copy", machineBinding{ID: 20, FirstIncarnation: incarnation}, f.members.states[robot0].Machine)
	return f
}

func TestOriginalOfALostHistoryRegainsItsKeyWhateverItsIncarnation(t *testing.T) {
	for _, incarnation := range []receipt.Incarnation{4, 6, 70000} {
		f := newFixtureWithBoundCopy(t, 5)
		member := &f.members.states[robot0]
		start := receipt.Start{Member: robot0, Incarnation: incarnation, Address: netip.MustParseAddrPort(firstAddress)}
		for _, evidence := range []*duplicate{{IsProven: true}, nil} {
			expectEqual(t, "error", nil, f.applyDuplicateChange(&duplicateChange{Start: start, RegisteredAt: member.RegisteredAt, Evidence: evidence}))
		}
		f.applyCapabilities([]StartCapabilities{{Member: robot0, Incarnation: incarnation, Capabilities: upgradedCapabilities}})
		expectEqual(t, "binding", machineBinding{ID: 10, FirstIncarnation: incarnation}, member.Machine)
	}
}

func TestRobotThatWasSilentAfterALossIsTheOriginal(t *testing.T) {
	f := newFixtureWithBoundCopy(t, 5)
	outcome := f.registerIncarnation(&Register{Member: robot0, Nonce: 2, Expected: 5, Address: netip.MustParseAddrPort(firstAddress), Capabilities: upgradedCapabilities})
	var symptom error
	if outcome.err != nil {
		symptom = errors.New("the copy keeps the key, and the restarted robot is refused")
	}
	knownbug.ExpectFailure(t, "t-b22-1", symptom)
}

func TestOnlyRobotIsNoDuplicateAfterARestoreWithAHigherIncarnation(t *testing.T) {
	c := newTestCluster(t, Limits{})
	copyDisks := func() func(*testNode) *store.MemFS {
		disks := map[*testNode]*store.MemFS{}
		for _, node := range c.nodes {
			disks[node] = node.disk.Clone()
		}
		return func(node *testNode) *store.MemFS { return disks[node] }
	}
	getEarlierDisk := copyDisks()
	c.registerStart(c.registerStart(1))
	getLaterDisk := copyDisks()
	c.restartFromDisks(getEarlierDisk)
	running := c.registerStart(1)
	c.restartFromDisks(getLaterDisk)
	c.reportSightings(running)
	var symptom error
	if len(c.getHealth().Duplicates) != 0 {
		symptom = errors.New("the only running start is listed as a duplicate")
	}
	knownbug.ExpectFailure(t, "t-b22-4", symptom)
}
