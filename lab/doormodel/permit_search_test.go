package doormodel

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

// searchStates is that of configuration.
func (c *permitConfiguration) searchStates() (stateCount, clearCount int, trace []string) {
	stateCount, trace = searchViolation(c.newInitialState(), c.expandState, func(s *permitState) bool {
		if s.isOccupied && !s.ledger.isConfirmed {
			clearCount++
		}
		return c.hasCollision(s)
	})
	return stateCount, clearCount, trace
}

// permitConfigurations has, for each configuration, the mutants that it must reveal.
var permitConfigurations = map[string]struct {
	config  permitConfiguration
	mutants map[string]permitMutant
}{
	"an immobilization": {permitConfiguration{limits: permitCounts{immobilizations: 2}}, map[string]permitMutant{
		"an immobilization counts at once": immobilizationCountsAtOnce, "an immobilized robot gets a lease": immobilizedRobotGetsLease,
		"the deadline returns the lease without a commit": deadlineReturnsLease,
	}},
	"an immobilization and two machines": {permitConfiguration{limits: permitCounts{immobilizations: 2, starts: 1}, isInside: true}, map[string]permitMutant{
		"an immobilization excuses a duplicate": immobilizationExcusesDuplicate, "an immobilization covers the next holder": immobilizationOutlastsHolder,
		"a confirmation does not wait for the former start": confirmationIgnoresFormerStart,
	}},
	"a removal": {permitConfiguration{limits: permitCounts{removals: 1, immobilizations: 1}}, map[string]permitMutant{
		"off site counts at once": offSiteCountsAtOnce, "a removed robot gets a lease": removedRobotGetsLease,
	}},
	"a longer limit and a park": {permitConfiguration{limits: permitCounts{parks: 1, stalenessChanges: 2, brakingChanges: 2}}, map[string]permitMutant{
		"a parked robot is sent a longer limit": longerLimitReachesRevokedRobot, "a longer limit is sent and not counted": longerLimitIsNotCounted,
	}},
	"a start without a guarantee": {permitConfiguration{limits: permitCounts{parks: 1, stalenessChanges: 2, brakingChanges: 2}, isUnregistered: true}, map[string]permitMutant{
		"a shorter limit applies to earlier leases": shorterLimitAppliesAtOnce,
	}},
	"a longer limit and two machines": {permitConfiguration{limits: permitCounts{starts: 1, stalenessChanges: 1}}, map[string]permitMutant{
		"a longer limit revives the lease of a former start": longerLimitRevivesFormerLease,
	}},
	"a shorter limit and two machines": {permitConfiguration{limits: permitCounts{starts: 1, stalenessChanges: 1, brakingChanges: 1}, startsLong: true}, map[string]permitMutant{
		"a restart forgets the former limit": restartForgetsFormerLimit,
	}},
	"a refusal": {permitConfiguration{limits: permitCounts{parks: 1, starts: 1}, mayRefuse: true}, map[string]permitMutant{
		"a refusing robot gets a lease": refusingRobotGetsLease, "only a committed refusal revokes the lease": overduePayloadKeepsLease,
		"a relay gives a lease right after a refusal": relayIgnoresRefusal,
	}},
	"a bridge": {permitConfiguration{limits: permitCounts{parks: 1}, hasBridge: true}, map[string]permitMutant{
		"a status outlasts the limit": statusOutlastsLimit,
	}},
	"a released bridge": {permitConfiguration{limits: permitCounts{parks: 1}, hasReleasedBridge: true}, map[string]permitMutant{
		"a released bridge adds no wait": releasedBridgeAddsNoWait,
	}},
}

func TestOnlyAnEndedPermitExcusesARobot(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for name, test := range permitConfigurations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, clearCount, trace := test.config.searchStates()
			if trace != nil {
				t.Fatalf("the robot moves in a clear zone after:\n%s", strings.Join(trace, "\n"))
			}
			if clearCount == 0 {
				t.Error("the zone is never clear without a confirmation")
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEachRuleForPermitsIsNeeded(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, test := range permitConfigurations {
		for name, removed := range test.mutants {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				config := test.config
				config.mutant = removed
				stateCount, _, trace := config.searchStates()
				if trace == nil {
					t.Fatalf("none of %d states has a collision", stateCount)
				}
				t.Log(strings.Join(trace, "; "))
			})
		}
	}
}
