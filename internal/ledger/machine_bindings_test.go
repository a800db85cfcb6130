package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const ownMachine, otherMachine = 10, 20

func (c *testCluster) expectRegistration(machineID uint64, isAccepted bool) {
	c.t.Helper()
	response := c.requestRegistration(robot0, machineID)
	expectEqual(c.t, "the registration is accepted", isAccepted, response.Registered != nil && response.Registered.Accepted)
	expectEqual(c.t, "the machine is refused", !isAccepted, response.Err != nil && response.Err.Parameter == MachineParameter)
}

func (c *testCluster) bindRobot0(machine string) *Response {
	return c.callLeader(&Request{Operation: &BindMachine{Name: robot0Name, Machine: machine}}).getLast()
}

// newBoundCluster is newLockCluster after secondStart of robot0 has got its key on ownMachine, to which that is bound.
func newBoundCluster(t *testing.T) (*testCluster, *ClearanceQuery) {
	c, query := newLockCluster(t)
	c.expectRegistration(ownMachine, true)
	c.waitForKey(robot0)
	expectEqual(t, "bound machine", ownMachine, c.bindRobot0("").Member.MachineID)
	return c, query
}

func TestRegistrationBindsNoKey(t *testing.T) {
	c := newTestCluster(t, Limits{})
	for _, machineID := range []uint64{ownMachine, otherMachine, 0} {
		c.expectRegistration(machineID, true)
		c.waitForKey(robot0)
	}
	expectEqual(t, "unbound robots", len(allRobots), c.getHealth().UnboundRobotCount)
}

func TestOnlyTheBoundMachineRegisters(t *testing.T) {
	c, _ := newBoundCluster(t)
	for range 2 {
		c.expectRegistration(otherMachine, false)
		c.expectRegistration(0, false)
		c.expectLeaseHolder(secondStart)
		expectEqual(t, "members with a running copy", []string{robot0Name}, c.getHealth().Duplicates)
		c.restartAll(time.Second)
	}
	expectEqual(t, "refused machines", []uint64{otherMachine, 0}, c.waitForLeader().replica.state.describeMember(robot0, 0).RefusedMachineIDs)
	c.expectRegistration(ownMachine, true)
	expectEqual(t, "unbound robots", len(allRobots)-1, c.getHealth().UnboundRobotCount)
	c.mustCall(&Request{Operation: &BindMachine{Name: robot0Name, IsRemoval: true}})
	c.expectRegistration(0, true)
}

func TestReplacedMachineLosesTheKeyAndIsNoDuplicate(t *testing.T) {
	c, query := newBoundCluster(t)
	c.expectRegistration(otherMachine, false)
	expectEqual(t, "bound machine", otherMachine, c.bindRobot0(identity.FormatMachineID(otherMachine)).Member.MachineID)
	c.expectLeaseHolder(0)
	replaced := receipt.Start{Member: robot0, Incarnation: secondStart, MachineID: ownMachine}
	c.runMachines(query, lockTimeout, replaced)
	c.expectClearance(query, "robot-0:restarted")
	c.expectRegistration(ownMachine, false)
	c.expectRegistration(otherMachine, true)
	c.runMachines(query, lockTimeout, replaced, receipt.Start{Member: robot0, Incarnation: secondStart + 1, MachineID: otherMachine})
	c.expectClearance(query, "clear")
}

func TestRunningMachineRegainsTheKeyAfterAMistakenBinding(t *testing.T) {
	c, query := newBoundCluster(t)
	running := receipt.Start{Member: robot0, Incarnation: secondStart, MachineID: ownMachine}
	expectEqual(t, "bound machine", identity.ComputeMachineID(c.rosters[0].Members[robot0].PublicKey, "SN-4711"), c.bindRobot0("SN-4711").Member.MachineID)
	c.runMachines(query, time.Second, running)
	c.bindRobot0(identity.FormatMachineID(ownMachine))
	c.runMachines(query, lockTimeout, running)
	c.expectClearance(query, "clear")
}

func TestBindingNeedsAnIDThatIdentifiesAMachine(t *testing.T) {
	c := newTestCluster(t, Limits{})
	const placeholder = "03000200-0400-0500-0006-000700080009"
	expectError(t, c.bindRobot0("").Err, Conflict, MachineParameter)
	expectError(t, c.bindRobot0(placeholder).Err, Invalid, MachineParameter)
	expectError(t, c.bindRobot0("none").Err, Invalid, MachineParameter)
	reported := identity.ComputeMachineID(c.rosters[0].Members[robot0].PublicKey, placeholder)
	c.expectRegistration(reported, true)
	expectError(t, c.bindRobot0("").Err, Conflict, "name")
	c.waitForKey(robot0)
	expectError(t, c.bindRobot0("").Err, Conflict, MachineParameter)
	expectError(t, c.bindRobot0(identity.FormatMachineID(reported)).Err, Conflict, MachineParameter)
}

func TestSiteIsBoundOnlyToTheUsableIDsOfHolders(t *testing.T) {
	c := newTestCluster(t, Limits{})
	placeholderID := identity.ComputeMachineID(c.rosters[0].Members[robot1].PublicKey, "0000000000000000")
	for index, machineID := range []uint64{ownMachine, placeholderID, 0} {
		c.requestRegistration(robot0+memberset.Index(index), machineID)
		c.waitForKey(robot0 + memberset.Index(index))
	}
	c.runMachines(&ClearanceQuery{}, time.Second, receipt.Start{Member: robot3, Incarnation: firstStart})
	c.requestRegistration(robot3, otherMachine)
	c.mustCall(&Request{Operation: &BindSite{}})
	var bound []uint64
	for _, robot := range allRobots {
		bound = append(bound, c.waitForLeader().replica.Roster().Members[robot].MachineID)
	}
	expectEqual(t, "bound machines", []uint64{ownMachine, 0, 0, 0}, bound)
	c.expectLeaseHolder(secondStart)
}

func TestCharterRestoresABindingThatTheLogLacks(t *testing.T) {
	for name, running := range map[string][]receipt.Start{
		"the robot is off": nil,
		"the robot runs":   {{Member: robot0, Incarnation: secondStart + 1, MachineID: ownMachine}},
		"a copy runs":      {{Member: robot0, Incarnation: secondStart, MachineID: otherMachine}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Limits{})
			c.expectRegistration(otherMachine, true)
			c.waitForKey(robot0)
			c.nodes[1].cutPower()
			c.nodes[2].cutPower()
			c.runFor(2 * time.Second)
			binding := roster.Binding{PublicKey: c.rosters[0].Members[robot0].PublicKey, MachineID: ownMachine}
			c.sendCharter(c.planHistory(charter.Request{Kind: charter.Recover, Bindings: []roster.Binding{binding}}, c.nodes[0]), c.nodes[0])
			c.expectLeaseHolder(0)
			c.expectRegistration(otherMachine, false)
			c.expectRegistration(0, false)
			c.runMachines(&ClearanceQuery{}, lockTimeout, running...)
			expectEqual(t, "the key has a holder", name == "the robot runs", c.getLock(robot0).GetHolder() != 0)
			c.expectRegistration(ownMachine, true)
		})
	}
}

func TestConfirmedStartCanBeBoundToItsReportedMachine(t *testing.T) {
	c, query := newLockCluster(t)
	c.expectRegistration(ownMachine, true)
	remaining := receipt.Start{Member: robot0, Incarnation: secondStart, MachineID: ownMachine}
	c.runMachines(query, lockTimeout, receipt.Start{Member: robot0, Incarnation: firstStart, MachineID: otherMachine}, remaining)
	c.expectClearance(query, "robot-0:duplicate")
	c.confirmOriginal(secondStart)
	c.runMachines(query, lockTimeout, remaining)
	expectEqual(t, "bound machine", ownMachine, c.mustCall(&Request{Operation: &BindMachine{Name: robot0Name}}).Member.MachineID)
	c.expectLeaseHolder(secondStart)
}
