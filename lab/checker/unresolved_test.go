package checker

import (
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

// resolveLastLate moves the sender to site s01. Site s00 is cut off from the last message until 9 s, and robotB replaces robotC meanwhile.
func (f *fixture) resolveLastLate() []Observation {
	f.plan.Senders[0].Site = 1
	f.Faults = append(f.Faults, Fault{Interval: Interval{4500 * millisecond, 9 * second}, Action: scenario.ActionPartitionSite, Sites: []int{0}})
	f.Moves = []Move{{Interval: Interval{7 * second, 8 * second}, Node: robotB, Zone: 0}, {Interval: Interval{7 * second, 8 * second}, Node: robotC, Zone: 1}}
	f.logs[robotB], f.logs[robotC] = f.logs[robotC][2:], f.logs[robotC][:2]
	steps := f.Messages[2].Observations
	steps[acceptanceStep].Status, steps[acceptanceStep].UnresolvedSites = f.newStatus(2, Counts{}), []int{0}
	steps[acceptanceStep].Status.ThresholdCount = 0
	steps[snapshotStep].Groups, steps[snapshotStep].UnresolvedSites = nil, []int{0}
	steps[firstReceiptStep].Groups, steps[firstReceiptStep].End = []Group{newGroup(StatePending, robotA, robotB)}, 9100*millisecond
	steps[lastStateStep].Groups, steps[lastStateStep].End = []Group{newGroup(StateDelivered, robotA, robotB)}, 9200*millisecond
	return steps
}

func TestTargetsThatAreFrozenLateAreChecked(t *testing.T) {
	for _, check := range []func(*fixture) *Checker{(*fixture).checkRun, (*fixture).checkCondensed} {
		f := newFixture(t)
		f.resolveLastLate()
		if findings := check(f).Violations.ListFindings(); len(findings) > 0 {
			t.Errorf("a correct run has the findings %+v", findings)
		}
	}
	checkDefects(t, []defect{
		{"complete while unresolved", RuleWrongOutcome, func(f *fixture) { f.resolveLastLate()[snapshotStep].Outcome = OutcomeComplete }},
		{"failed before the expiry", RuleEarlyExpiry, func(f *fixture) { f.resolveLastLate()[snapshotStep].Outcome = OutcomeFailed }},
		{"unresolved again", RuleIllegalTransition, func(f *fixture) { f.resolveLastLate()[reviewStep].UnresolvedSites = []int{0} }},
		{"own site unresolved", RuleWrongTargets, func(f *fixture) { f.Messages[0].Observations[snapshotStep].UnresolvedSites = []int{0} }},
		{"late target omitted", RuleWrongTargets, func(f *fixture) {
			f.resolveLastLate()[firstReceiptStep].Groups = []Group{newGroup(StatePending, robotB)}
		}},
	})
}

// failLastByRecovery recovers the sender's site s01 from 6 s to 7 s, while s00 is unresolved for the last message.
func (f *fixture) failLastByRecovery() []Observation {
	steps := f.resolveLastLate()
	f.Recoveries = []Recovery{{Site: 1, Outage: Interval{6 * second, 7 * second}, Resume: Interval{8 * second, 9 * second}}}
	f.logs[robotA], f.logs[robotB] = f.logs[robotA][:2], nil
	failed := steps[acceptanceStep]
	failed.Interval, failed.Request, failed.Outcome = Interval{7100 * millisecond, 7200 * millisecond}, 4, OutcomeFailed
	failed.Status = new(*failed.Status)
	failed.Status.HasLostHistory = true
	f.Messages[2].Observations = []Observation{steps[acceptanceStep], steps[snapshotStep], failed}
	return f.Messages[2].Observations
}

func TestOnlyARecoveryOfItsSiteFailsAMessageWithHistoryLost(t *testing.T) {
	f := newFixture(t)
	f.failLastByRecovery()
	if findings := f.checkRun().Violations.ListFindings(); len(findings) > 0 {
		t.Errorf("a correct run has the findings %+v", findings)
	}
	changeRecovery := func(change func(*Recovery)) func(*fixture) {
		return func(f *fixture) {
			f.failLastByRecovery()
			change(&f.Recoveries[0])
		}
	}
	checkDefects(t, []defect{
		{"another cause", RuleWrongOutcome, func(f *fixture) { f.failLastByRecovery()[2].Status.HasLostHistory = false }},
		{"another site", RuleWrongOutcome, changeRecovery(func(r *Recovery) { r.Site = 0 })},
		{"recovery before the publish", RuleWrongOutcome, changeRecovery(func(r *Recovery) { r.Outage = Interval{second, 2 * second} })},
		{"recovery after the answer", RuleWrongOutcome, changeRecovery(func(r *Recovery) { r.Outage = Interval{7500 * millisecond, 8 * second} })},
		{"zone of the own site", RuleWrongOutcome, func(f *fixture) {
			f.Recoveries = []Recovery{{Outage: Interval{6 * second, 7 * second}, Resume: Interval{8 * second, 9 * second}}}
			f.Messages[2].Observations[reviewStep].Status.HasLostHistory = true
		}},
	})
}
