package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (c *testCluster) expectRegistration(machineID uint64, isAccepted bool) {
	c.t.Helper()
	response := c.requestRegistration(ledgertest.Robot0, machineID)
	ledgertest.ExpectEqual(c.t, "the registration is accepted", isAccepted, response.Registered != nil && response.Registered.Accepted)
	ledgertest.ExpectEqual(c.t, "the machine is refused", !isAccepted, response.Err != nil && response.Err.Parameter == protocol.MachineParameter)
}

func (c *testCluster) bindRobot0(machine string) *protocol.Response {
	return c.callLeader(&protocol.Request{Operation: &protocol.BindMachine{Name: ledgertest.Robot0Name, Machine: machine}}).getLast()
}

// newBoundCluster is newLockCluster after SecondStart of robot0 has got its key on OwnMachine, to which that is bound.
func newBoundCluster(t *testing.T) (*testCluster, *protocol.ClearanceQuery) {
	c, query := newLockCluster(t)
	c.expectRegistration(ledgertest.OwnMachine, true)
	c.waitForKey(ledgertest.Robot0)
	ledgertest.ExpectEqual(t, "bound machine", ledgertest.OwnMachine, c.bindRobot0("").Member.MachineID)
	return c, query
}

func TestRegistrationBindsNoKey(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	for _, machineID := range []uint64{ledgertest.OwnMachine, ledgertest.OtherMachine, 0} {
		c.expectRegistration(machineID, true)
		c.waitForKey(ledgertest.Robot0)
	}
	ledgertest.ExpectEqual(t, "unbound robots", len(ledgertest.AllRobots), c.getHealth().UnboundRobotCount)
}

func TestOnlyTheBoundMachineRegisters(t *testing.T) {
	c, _ := newBoundCluster(t)
	for range 2 {
		c.expectRegistration(ledgertest.OtherMachine, false)
		c.expectRegistration(0, false)
		c.expectLeaseHolder(ledgertest.SecondStart)
		ledgertest.ExpectEqual(t, "members with a running copy", []string{ledgertest.Robot0Name}, c.getHealth().Duplicates)
		c.restartAll(time.Second)
	}
	ledgertest.ExpectEqual(t, "refused machines", []uint64{ledgertest.OtherMachine, 0}, c.waitForLeader().replica.state.DescribeMember(ledgertest.Robot0, 0).RefusedMachineIDs)
	c.expectRegistration(ledgertest.OwnMachine, true)
	ledgertest.ExpectEqual(t, "unbound robots", len(ledgertest.AllRobots)-1, c.getHealth().UnboundRobotCount)
	c.mustCall(&protocol.Request{Operation: &protocol.BindMachine{Name: ledgertest.Robot0Name, IsRemoval: true}})
	c.expectRegistration(0, true)
}

func TestReplacedMachineLosesTheKeyAndIsNoDuplicate(t *testing.T) {
	c, query := newBoundCluster(t)
	c.expectRegistration(ledgertest.OtherMachine, false)
	ledgertest.ExpectEqual(t, "bound machine", ledgertest.OtherMachine, c.bindRobot0(identity.FormatMachineID(ledgertest.OtherMachine)).Member.MachineID)
	c.expectLeaseHolder(0)
	replaced := receipt.Start{Member: ledgertest.Robot0, Incarnation: ledgertest.SecondStart, MachineID: ledgertest.OwnMachine}
	c.runMachines(query, ledgertest.LockTimeout, replaced)
	c.expectClearance(query, "robot-0:restarted")
	c.expectRegistration(ledgertest.OwnMachine, false)
	c.expectRegistration(ledgertest.OtherMachine, true)
	c.runMachines(query, ledgertest.LockTimeout, replaced, receipt.Start{Member: ledgertest.Robot0, Incarnation: ledgertest.SecondStart + 1, MachineID: ledgertest.OtherMachine})
	c.expectClearance(query, "clear")
}

func TestRunningMachineRegainsTheKeyAfterAMistakenBinding(t *testing.T) {
	c, query := newBoundCluster(t)
	running := receipt.Start{Member: ledgertest.Robot0, Incarnation: ledgertest.SecondStart, MachineID: ledgertest.OwnMachine}
	ledgertest.ExpectEqual(t, "bound machine", identity.ComputeMachineID(c.rosters[0].Members[ledgertest.Robot0].PublicKey, "SN-4711"), c.bindRobot0("SN-4711").Member.MachineID)
	c.runMachines(query, time.Second, running)
	c.bindRobot0(identity.FormatMachineID(ledgertest.OwnMachine))
	c.runMachines(query, ledgertest.LockTimeout, running)
	c.expectClearance(query, "clear")
}

func TestBindingNeedsAnIDThatIdentifiesAMachine(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	const placeholder = "03000200-0400-0500-0006-000700080009"
	ledgertest.ExpectError(t, c.bindRobot0("").Err, protocol.Conflict, protocol.MachineParameter)
	ledgertest.ExpectError(t, c.bindRobot0(placeholder).Err, protocol.Invalid, protocol.MachineParameter)
	ledgertest.ExpectError(t, c.bindRobot0("none").Err, protocol.Invalid, protocol.MachineParameter)
	reported := identity.ComputeMachineID(c.rosters[0].Members[ledgertest.Robot0].PublicKey, placeholder)
	c.expectRegistration(reported, true)
	ledgertest.ExpectError(t, c.bindRobot0("").Err, protocol.Conflict, "name")
	c.waitForKey(ledgertest.Robot0)
	ledgertest.ExpectError(t, c.bindRobot0("").Err, protocol.Conflict, protocol.MachineParameter)
	ledgertest.ExpectError(t, c.bindRobot0(identity.FormatMachineID(reported)).Err, protocol.Conflict, protocol.MachineParameter)
}

func TestSiteIsBoundOnlyToTheUsableIDsOfHolders(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	placeholderID := identity.ComputeMachineID(c.rosters[0].Members[ledgertest.Robot1].PublicKey, "0000000000000000")
	for index, machineID := range []uint64{ledgertest.OwnMachine, placeholderID, 0} {
		c.requestRegistration(ledgertest.Robot0+memberset.Index(index), machineID)
		c.waitForKey(ledgertest.Robot0 + memberset.Index(index))
	}
	c.runMachines(&protocol.ClearanceQuery{}, time.Second, receipt.Start{Member: ledgertest.Robot3, Incarnation: ledgertest.FirstStart})
	c.requestRegistration(ledgertest.Robot3, ledgertest.OtherMachine)
	c.mustCall(&protocol.Request{Operation: &protocol.BindSite{}})
	var bound []uint64
	for _, robot := range ledgertest.AllRobots {
		bound = append(bound, c.waitForLeader().replica.Roster().Members[robot].MachineID)
	}
	ledgertest.ExpectEqual(t, "bound machines", []uint64{ledgertest.OwnMachine, 0, 0, 0}, bound)
	c.expectLeaseHolder(ledgertest.SecondStart)
}

func TestCharterRestoresABindingThatTheLogLacks(t *testing.T) {
	for name, running := range map[string][]receipt.Start{
		"the robot is off": nil,
		"the robot runs":   {{Member: ledgertest.Robot0, Incarnation: ledgertest.SecondStart + 1, MachineID: ledgertest.OwnMachine}},
		"a copy runs":      {{Member: ledgertest.Robot0, Incarnation: ledgertest.SecondStart, MachineID: ledgertest.OtherMachine}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, protocol.Limits{})
			c.expectRegistration(ledgertest.OtherMachine, true)
			c.waitForKey(ledgertest.Robot0)
			c.nodes[1].cutPower()
			c.nodes[2].cutPower()
			c.runFor(2 * time.Second)
			binding := roster.Binding{PublicKey: c.rosters[0].Members[ledgertest.Robot0].PublicKey, MachineID: ledgertest.OwnMachine}
			c.sendCharter(c.planHistory(charter.Request{Kind: charter.Recover, Bindings: []roster.Binding{binding}}, c.nodes[0]), c.nodes[0])
			c.expectLeaseHolder(0)
			c.expectRegistration(ledgertest.OtherMachine, false)
			c.expectRegistration(0, false)
			c.runMachines(&protocol.ClearanceQuery{}, ledgertest.LockTimeout, running...)
			ledgertest.ExpectEqual(t, "the key has a holder", name == "the robot runs", c.getLock(ledgertest.Robot0).GetHolder() != 0)
			c.expectRegistration(ledgertest.OwnMachine, true)
		})
	}
}

func TestConfirmedStartCanBeBoundToItsReportedMachine(t *testing.T) {
	c, query := newLockCluster(t)
	c.expectRegistration(ledgertest.OwnMachine, true)
	remaining := receipt.Start{Member: ledgertest.Robot0, Incarnation: ledgertest.SecondStart, MachineID: ledgertest.OwnMachine}
	c.runMachines(query, ledgertest.LockTimeout, receipt.Start{Member: ledgertest.Robot0, Incarnation: ledgertest.FirstStart, MachineID: ledgertest.OtherMachine}, remaining)
	c.expectClearance(query, "robot-0:duplicate")
	c.confirmOriginal(ledgertest.SecondStart)
	c.runMachines(query, ledgertest.LockTimeout, remaining)
	ledgertest.ExpectEqual(t, "bound machine", ledgertest.OwnMachine, c.mustCall(&protocol.Request{Operation: &protocol.BindMachine{Name: ledgertest.Robot0Name}}).Member.MachineID)
	c.expectLeaseHolder(ledgertest.SecondStart)
}

func TestRefusedMachineDoesNotKeepTheSilentHolderFromBeingSuspended(t *testing.T) {
	c, query := newBoundCluster(t)
	c.silent = memberset.Of(ledgertest.Robot0)
	c.runMachines(query, 2*protocol.SilenceTimeout, receipt.Start{Member: ledgertest.Robot0, Incarnation: ledgertest.FirstStart, MachineID: ledgertest.OtherMachine})
	ledgertest.ExpectEqual(t, "suspended count", 1, c.getHealth().SuspendedCount)
}
