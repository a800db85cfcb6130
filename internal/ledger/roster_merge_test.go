package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (f *fixture) cloneAsLostRoster() *roster.Roster {
	lost := f.own.getRoster().CloneNextVersion()
	lost.Version += 100
	return lost
}

func TestLostRosterNeverSwitchesLapsingOff(t *testing.T) {
	f, _ := newLapsingFixture(t)
	lost := f.cloneAsLostRoster()
	lost.Settings.PositionsNeverLapse = true
	expectEqual(t, "PositionsNeverLapse before the merge", false, f.getSettings().PositionsNeverLapse)
	f.stampAndApply(&command{Roster: lost})
	expectEqual(t, "PositionsNeverLapse", false, f.getSettings().PositionsNeverLapse)
}

func TestLostRosterDoesNotUndoEditsFromBeforeAColdStart(t *testing.T) {
	for _, isLossDetected := range []bool{true, false} {
		f, _ := newLapsingFixture(t)
		lost, settings := f.cloneAsLostRoster(), *f.getSettings()
		if isLossDetected {
			f.invalidateInheritedState()
		}
		settings.RobotClasses = []string{"robot", "tugger"}
		settings.Classes = map[string]roster.ClassSettings{"tugger": {ZoneState: true}}
		f.mustSubmit(&Request{Operation: &SetSettings{Settings: settings}})
		f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"shift": "new"}}})
		f.applyResumption(consensus.Resumption{})
		f.stampAndApply(&command{Epoch: 1 << 30})
		f.stampAndApply(&command{Roster: lost})
		expectEqual(t, "robot classes", settings.RobotClasses, f.getSettings().RobotClasses)
		expectEqual(t, "classes", settings.Classes, f.getSettings().Classes)
		expectEqual(t, "label", "new", f.own.getRoster().Members[robot0].Labels["shift"])
	}
}

func TestLostRosterThatContinuesAnEditReplacesIt(t *testing.T) {
	restored, _ := newLapsingFixture(t)
	lost, _ := newLapsingFixture(t)
	for _, f := range []*fixture{restored, lost} {
		f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"shift": "old"}}})
	}
	lost.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"shift": "new"}}})
	restored.applyResumption(consensus.Resumption{})
	restored.stampAndApply(&command{Epoch: 1 << 30})
	restored.stampAndApply(&command{Roster: lost.own.getRoster()})
	expectEqual(t, "label", "new", restored.own.getRoster().Members[robot0].Labels["shift"])
}

func TestAnswerWithAMemberThatTheGossipedRosterHasRemovedVerifiesNothing(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	lost := f.findSite("s01").getRoster().CloneNextVersion()
	lost.Members[robot3].Removed = true
	f.stampAndApply(&command{Roster: lost})
	all := memberset.Of(allRobots...)
	answer := SiteTargets{Site: "s01", RosterVersion: lost.Version - 1, Targets: all, Required: all}
	id := f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Resolved = []SiteTargets{answer} }))
	f.confirmInEverySite(id)
	f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.mustFind(id).number}, Answer: answer}})
	expectEqual(t, "outcome", "pending [s01] ", f.describeVerification(id))
}

func TestReceiptOfALostMemberDoesNotCompleteForItsSuccessor(t *testing.T) {
	for isImported, expected := range map[bool]string{false: "pending [s01] ", true: "failed [s01] roster_outdated"} {
		f, owner := newMultiSiteFixture(t, 2), newMultiSiteFixture(t, 2)
		id := f.mustPublish(newPublish("class=robot"))
		f.confirmInEverySite(id)
		current := f.findSite("s01").getRoster().CloneNextVersion()
		current.Members[robot0].Name, current.Members[robot0].PublicKey[0] = "successor", 200
		owner.siteName = "s01"
		owner.installRoster(current)
		answer, _ := owner.resolveTargets(&Resolve{To: "class=robot"})
		if isImported {
			f.stampAndApply(&command{Roster: current})
		}
		f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.mustFind(id).number}, Answer: *answer}})
		if actual := f.describeVerification(id); actual != expected {
			t.Errorf("the outcome is %q if isImported is %t, expected %q", actual, isImported, expected)
		}
	}
}

func TestLostRosterOfALaterEpochDoesNotUndoAnEdit(t *testing.T) {
	f, _ := newLapsingFixture(t)
	lost := f.cloneAsLostRoster()
	lost.AddEdits(roster.Edit{Epoch: 2 << 30, Version: lost.Version})
	f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"shift": "new"}}})
	f.applyResumption(consensus.Resumption{})
	f.stampAndApply(&command{Epoch: 1 << 30})
	f.stampAndApply(&command{Roster: lost})
	expectEqual(t, "label", "new", f.own.getRoster().Members[robot0].Labels["shift"])
}

func TestLostRosterOfALowerVersionKeepsItsRobotClassAndLapsing(t *testing.T) {
	restored, _ := newLapsingFixture(t)
	lost, _ := newLapsingFixture(t)
	for _, f := range []*fixture{restored, lost} {
		f.setLapsing(false)
	}
	settings := *lost.getSettings()
	settings.RobotClasses = []string{"robot", "tugger"}
	lost.mustSubmit(&Request{Operation: &SetSettings{Settings: settings}})
	lost.setLapsing(true)
	restored.applyResumption(consensus.Resumption{})
	restored.stampAndApply(&command{Epoch: 1 << 30})
	for _, shift := range []string{"first", "second", "third"} {
		restored.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"shift": shift}}})
	}
	restored.stampAndApply(&command{Roster: lost.own.getRoster()})
	expectEqual(t, "settings", lost.getSettings(), restored.getSettings())
	expectEqual(t, "label", "third", restored.own.getRoster().Members[robot0].Labels["shift"])
	expectEqual(t, "the merged roster supersedes the lost one", true, restored.own.getRoster().Supersedes(lost.own.getRoster()))
}
