package ledger

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Before the revised rules, a lost roster with a higher version replaces the own one even if it has fewer members.
func TestRevisedRulesBeginAfterALostRosterDroppedAMember(t *testing.T) {
	for name, zones := range map[string][]string{"with a position": {"z0"}, "without a position": nil} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Revision = 0
			f.stampAndApply(&command{Upgrade: new(newZoneSettings(newGuaranteedClass(time.Second)))})
			lost := f.own.getRoster().CloneNextVersion().CloneNextVersion()
			dropped := memberset.Index(len(lost.Members))
			f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: zones}})
			f.mustSubmit(&Request{Operation: &Register{Member: dropped, Nonce: 1}})
			f.stampAndApply(&command{Roster: lost})
			expectEqual(t, "the roster has the member", false, f.own.getRoster().GetMember(dropped) != nil)
			expectEqual(t, "the member has a position", zones != nil, f.members.positioned.Contains(dropped))
			expectEqual(t, "the member has a guarantee before the switch", true, f.zones.getRobot(dropped).Guarantee != nil)
			f.stampAndApply(&command{Revision: rulesRevised})
			expectEqual(t, "the member has a guarantee after the switch", false, f.zones.getRobot(dropped).Guarantee != nil)
		})
	}
}

func TestRevisedRulesBeginAfterALostRosterDroppedAMemberOfTheFirstRelease(t *testing.T) {
	runForBothUpgradeOrders(t, func(f *fixture, _ ClearanceQuery, upgradeLedger func()) {
		lost := f.own.getRoster().CloneNextVersion().CloneNextVersion()
		f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z0"}}})
		f.stampAndApply(&command{Roster: lost})
		upgradeLedger()
		expectEqual(t, "deadline of the dropped member's position", 0, f.members.states[len(lost.Members)].Report.Deadline)
	})
}

func TestEnrollmentInheritsNothingFromAMemberThatALostRosterDropped(t *testing.T) {
	f := newFixture(t)
	f.Revision = 0
	f.elapsed += time.Second
	f.stampAndApply(&command{Upgrade: new(newZoneSettings(stateReader))})
	lost := f.own.getRoster().CloneNextVersion().CloneNextVersion()
	dropped := memberset.Index(len(lost.Members))
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-dropped", Class: "robot", Zones: []string{"z0"}}})
	f.mustSubmit(&Request{Operation: &Register{Member: dropped, Nonce: 1}})
	f.mustSubmit(&Request{Operation: &Immobilize{Name: "s00-dropped", Reason: "parked", Duration: time.Hour}})
	f.stampAndApply(&command{Roster: lost})
	f.stampAndApply(&command{Revision: rulesRevised})
	f.restoreFromSnapshot()
	for offset, name := range []string{"s00-new", "s00-later"} {
		f.mustSubmit(&Request{Operation: &Enroll{Name: name, Class: "robot", Zones: []string{"z0"}}})
		index, _ := f.own.index.FindLatest(name)
		member := f.describeMember(index, f.Stamp.Upper)
		expectEqual(t, "the new robot is immobilized", false, member.Immobilized != nil)
		expectEqual(t, "incarnation of the new robot", 0, f.members.states[index].Incarnation)
		expectEqual(t, "index of the new robot", dropped+1+memberset.Index(offset), index)
		expectEqual(t, "the dropped member can block a zone", false, f.selectRobots().Contains(dropped))
		f.restoreFromSnapshot()
	}
}

func TestStartOfADroppedMemberIsJudgedBeforeTheRevisedRules(t *testing.T) {
	f := newFixture(t)
	f.Revision = 0
	f.stampAndApply(&command{Upgrade: new(newZoneSettings(stateReader))})
	lost := f.own.getRoster().CloneNextVersion().CloneNextVersion()
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-dropped", Class: "robot"}})
	f.stampAndApply(&command{Roster: lost})
	expectEqual(t, "proven start", 0, f.getProvenIncarnation(memberset.Index(len(lost.Members)), f.Stamp.Upper))
}

// newDroppedMemberFixture returns a ledger after the switch, and the roster that had its dropped robot, which is registered, in z0 and immobilized.
// With isRestored, the ledger loads a snapshot before and after the switch.
func newDroppedMemberFixture(t *testing.T, isRestored bool) (f *fixture, former *roster.Roster) {
	f = newFixture(t)
	f.Revision = 0
	f.elapsed += time.Second
	f.stampAndApply(&command{Upgrade: new(newZoneSettings(stateReader))})
	lost := f.own.getRoster().CloneNextVersion().CloneNextVersion()
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-dropped", Class: "robot", Zones: []string{"z0"}}})
	f.mustSubmit(&Request{Operation: &Register{Member: memberset.Index(len(lost.Members)), Nonce: 1}})
	f.mustSubmit(&Request{Operation: &Immobilize{Name: "s00-dropped", Reason: "parked", Duration: time.Hour}})
	former = f.own.getRoster()
	for _, c := range []*command{{Roster: lost}, {Revision: rulesRevised}} {
		f.stampAndApply(c)
		if isRestored {
			f.restoreFromSnapshot()
		}
	}
	return f, former
}

func TestDroppedRobotBlocksAgainAfterTheMergeOfItsRoster(t *testing.T) {
	f, former := newDroppedMemberFixture(t, true)
	dropped := memberset.Index(len(former.Members) - 1)
	expectEqual(t, "gateways discard the roster with the robot", false, f.own.getRoster().Supersedes(former))
	f.stampAndApply(&command{Roster: former})
	clearance := f.evaluateRobots("z1", f.Stamp.Upper, nil, func(memberset.Index) (Cause, bool) { return "", false })
	expected := BlockingRobot{Name: "s00-dropped", Index: dropped, Cause: CauseUnknownPosition}
	expectEqual(t, "the restored robot blocks every zone", true, slices.Contains(clearance.Blocking, expected))
}

func TestDroppedRobotBlocksAgainAfterAnEnrollmentAndTheMergeOfItsRoster(t *testing.T) {
	f, former := newDroppedMemberFixture(t, true)
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z0"}}})
	f.stampAndApply(&command{Roster: former})
	clearance := f.evaluateRobots("z0", f.Stamp.Upper, nil, func(memberset.Index) (Cause, bool) { return CauseRestarted, false })
	var symptom error
	if !slices.ContainsFunc(clearance.Blocking, func(robot BlockingRobot) bool { return robot.Name == "s00-dropped" }) {
		symptom = errors.New("the dropped robot does not block the zone that it is in")
	}
	knownbug.ExpectFailure(t, "switch-1", symptom)
}

func TestDroppedMemberHasOneStateAfterAReplayAndAfterASnapshot(t *testing.T) {
	var states [2][]any
	for i, isRestored := range []bool{false, true} {
		f, _ := newDroppedMemberFixture(t, isRestored)
		f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z0"}}})
		states[i] = []any{f.members.states, f.own.getRoster().Append(nil), f.AuditHead}
	}
	if !reflect.DeepEqual(states[0], states[1]) {
		t.Fatalf("the restored state has\n%+v, expected\n%+v", states[1], states[0])
	}
}

func TestEnrollmentReusesADroppedIndexBeforeTheRevisedRules(t *testing.T) {
	f := newFixture(t)
	f.Revision = 0
	lost := f.own.getRoster().CloneNextVersion().CloneNextVersion()
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-dropped", Class: "robot"}})
	f.stampAndApply(&command{Roster: lost})
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot"}})
	expectEqual(t, "count of members, as on a voter of an earlier release", len(lost.Members)+1, len(f.own.getRoster().Members))
}
