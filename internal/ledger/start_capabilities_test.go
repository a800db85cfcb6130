package ledger

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

var upgradedCapabilities = identity.Capabilities{SoftwareVersion: "third", MachineID: 10, KeepsLostZonesClosed: true}

func TestRobotWhoseCapabilitiesFollowItsRegistrationKeepsItsMaxStalenessInARecovery(t *testing.T) {
	f := newFixture(t)
	f.mustSubmit(&Request{Operation: &Register{Member: robot0, Nonce: 2, Expected: 1, Capabilities: identity.Capabilities{SoftwareVersion: "third"}}})
	for _, incarnation := range []receipt.Incarnation{1, 3, 2} {
		expectEqual(t, "is the current start incomplete", true, f.isStartIncomplete(robot0, f.members.states[robot0].Incarnation))
		f.stampAndApply(&command{Capabilities: []StartCapabilities{{Member: robot0, Incarnation: incarnation, Capabilities: upgradedCapabilities}}})
	}
	f.restoreFromSnapshot()
	expectEqual(t, "machine ID", upgradedCapabilities.MachineID, f.members.states[robot0].Capabilities.MachineID)
	expectEqual(t, "incomplete", false, f.isStartIncomplete(robot0, 2))
	expectEqual(t, "binding", machineBinding{ID: 10, FirstIncarnation: 2}, f.members.states[robot0].Machine)
}

// reportCapabilities reports start twice as a relay does, and checks whether the first answer asks for its capabilities.
func (c *testCluster) reportCapabilities(start receipt.Start, capabilities identity.Capabilities, isIncomplete bool) {
	c.t.Helper()
	report := &StartReport{Periods: []SightingPeriod{{Starts: []receipt.Start{start}}}, VerdictDigest: new(uint64)}
	incomplete := c.mustCall(&Request{Operation: &FeedWitness{Starts: report}}).Starts.IncompleteStarts
	expectEqual(c.t, "the leader asks for capabilities", isIncomplete, len(incomplete) > 0)
	report.Capabilities = []StartCapabilities{{Member: start.Member, Incarnation: start.Incarnation, Capabilities: capabilities, Address: start.Address}}
	c.mustCall(&Request{Operation: &FeedWitness{Starts: report}})
	c.runFor(time.Second)
}

func TestOriginalReplacesTheCapabilitiesAndTheBindingOfItsCopy(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query, original := c.publishConfirmedClosure(), receipt.Start{Member: robot0, Incarnation: 1}
	c.reportCapabilities(original, identity.Capabilities{}, true)
	c.expectRegistration(20, secondAddress, true)
	c.runStarts(query, duplicateTimeout, 1, 2)
	c.reportCapabilities(original, upgradedCapabilities, false)
	c.runStarts(query, 2*duplicateTimeout, 1)
	c.reportCapabilities(original, upgradedCapabilities, true)
	expectEqual(t, "capabilities", &upgradedCapabilities, c.waitForLeader().replica.state.members.states[robot0].Capabilities)
	c.expectRegistration(20, secondAddress, false)
}

func TestRobotThatIsBoundByItsRepeatedCapabilitiesCanBeDowngraded(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.reportCapabilities(receipt.Start{Member: robot0, Incarnation: 1, Address: netip.MustParseAddrPort(firstAddress)}, upgradedCapabilities, true)
	c.expectRegistration(identity.NoMachineID, secondAddress, false)
	c.expectRegistration(identity.NoMachineID, firstAddress, true)
	c.expectRegistration(10, secondAddress, true)
	c.expectRegistration(identity.NoMachineID, firstAddress, false)
}
