package ledger

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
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

// newFixtureWithBoundCopy returns an empty ledger in which machine 20 has registered robot0 as incarnation.
func newFixtureWithBoundCopy(t *testing.T, incarnation receipt.Incarnation) *fixture {
	f := newFixture(t)
	f.stampAndApply(&command{Upgrade: &roster.Settings{RobotClasses: []string{"robot"}}})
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

func TestResumedLedgerRegistersNoStartRightBeforeItsSettings(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{})
	c.restartAll(time.Second)
	c.mustCall(&Request{Operation: &MembersQuery{}})
	request := &Request{Operation: &Register{Member: robot0, Nonce: 2, Expected: 1, Capabilities: identity.Capabilities{MachineID: identity.NoMachineID}}}
	err := c.callLeader(request).getLast().Err
	expectEqual(t, "the registration is unavailable", true, err != nil && err.Code == Unavailable)
	c.runFor(witnessTimeout)
	expectEqual(t, "accepted without settings after witnessTimeout", true, c.mustCall(request).Registered.Accepted)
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
