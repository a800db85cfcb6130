package ledger

import (
	"net/netip"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
)

const firstAddress, secondAddress = "192.0.2.1:61000", "192.0.2.2:61000"

func (c *testCluster) expectRegistration(machineID uint64, address string, isAccepted bool) {
	c.t.Helper()
	response := c.callLeader(&Request{Operation: &Register{
		Member: robot0, Nonce: c.random.Uint64(), Expected: c.waitForLeader().replica.state.members.states[robot0].Incarnation,
		Address: netip.MustParseAddrPort(address), Capabilities: identity.Capabilities{MachineID: machineID},
	}}).getLast()
	expectEqual(c.t, "the registration is accepted", isAccepted, response.Registered != nil && response.Registered.Accepted)
	expectEqual(c.t, "the machine is refused", !isAccepted, response.Err != nil && response.Err.Parameter == MachineIDParameter)
}

func TestOnlyTheBoundMachineRegisters(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectRegistration(10, firstAddress, true)
	c.expectRegistration(20, firstAddress, false)
	c.expectRegistration(20, firstAddress, false)
	c.expectRegistration(identity.NoMachineID, secondAddress, false)
	if err := c.callLeader(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: 30}}).getLast().Err; err == nil || err.Code != Conflict {
		t.Fatalf("the confirmation of an unknown machine gives %v, expected a conflict", err)
	}
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: 20}})
	c.expectRegistration(10, firstAddress, false)
	c.expectRegistration(20, secondAddress, true)
	c.expectRegistration(10, firstAddress, false)
}

func TestDowngradedRobotRegistersFromItsAddressOrAfterAConfirmation(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectRegistration(10, firstAddress, true)
	c.expectRegistration(identity.NoMachineID, "192.0.2.1:5000", true)
	c.expectRegistration(20, secondAddress, false)
	c.expectRegistration(identity.NoMachineID, secondAddress, false)
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: identity.NoMachineID}})
	c.expectRegistration(identity.NoMachineID, secondAddress, true)
	c.expectRegistration(identity.NoMachineID, secondAddress, true)
	c.expectRegistration(identity.NoMachineID, firstAddress, false)
	c.expectRegistration(10, firstAddress, false)
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: 10}})
	c.expectRegistration(10, firstAddress, true)
}

func TestCopyDoesNotKeepTheKeyOfARobotWithoutAMachineID(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	c.expectRegistration(20, secondAddress, true)
	c.runStarts(query, duplicateTimeout, 1, 2)
	c.runStarts(query, 2*duplicateTimeout, 1)
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
}

func (c *testCluster) confirmLatestStart() {
	c.t.Helper()
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", Incarnation: c.waitForLeader().replica.state.members.states[robot0].Incarnation}})
}

func TestConfirmationOfAStartWithoutAnIDKeepsTheBinding(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectRegistration(10, firstAddress, true)
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
	c.expectRegistration(20, secondAddress, false)
	c.confirmLatestStart()
	c.expectRegistration(20, secondAddress, false)
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
}

func TestConfirmationOfAStartCancelsThatOfAMachineThatHasNotRegistered(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectRegistration(10, firstAddress, true)
	for _, machineID := range []uint64{20, 30} {
		c.expectRegistration(machineID, secondAddress, false)
		c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: machineID}})
	}
	c.confirmLatestStart()
	c.expectRegistration(20, secondAddress, false)
	c.expectRegistration(30, secondAddress, false)
	c.expectRegistration(10, firstAddress, true)
}

func TestConfirmationOfAnEarlierReleaseLeavesTheKeyToNoMachine(t *testing.T) {
	// A relay of an earlier release drops the ID, and the others replace a missing one.
	for _, machineID := range []uint64{0, identity.NoMachineID} {
		c := newTestCluster(t, Limits{})
		c.expectRegistration(20, firstAddress, true)
		c.expectRegistration(machineID, firstAddress, true)
		c.confirmLatestStart()
		c.expectRegistration(20, secondAddress, false)
		c.expectRegistration(10, firstAddress, false)
		c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: 10}})
		c.expectRegistration(10, firstAddress, true)
	}
}

func TestConfirmationOfAStartWithoutAnIDAdmitsNoCopyWithoutAnID(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectRegistration(10, firstAddress, true)
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
	c.expectRegistration(identity.NoMachineID, secondAddress, false)
	c.confirmLatestStart()
	c.expectRegistration(identity.NoMachineID, secondAddress, false)
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
	c.expectRegistration(identity.NoMachineID, secondAddress, false)
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: "s00-robot-0", MachineID: identity.NoMachineID}})
	c.expectRegistration(identity.NoMachineID, secondAddress, true)
}

func TestSnapshotKeepsABindingThatIsBeingTransferred(t *testing.T) {
	f := newFixture(t)
	expected := machineBinding{ID: 10, FirstIncarnation: 1}
	f.members.states[robot0].Machine = expected
	f.members.states[robot0].Machine.beginTransfer(20)
	f.restoreFromSnapshot()
	f.members.states[robot0].Machine.cancelTransfer()
	expectEqual(t, "binding", expected, f.members.states[robot0].Machine)
}
