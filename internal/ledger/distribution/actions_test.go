package distribution

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Each action changes the product and the model, compares their answers, and lets the fleet settle.

const allDevices = "class=tugger"

// computeAssignmentID stands for the ID that the gateway derives from a selector.
func computeAssignmentID(to string) string {
	return strings.NewReplacer("=", "-", ",", "-").Replace(to)
}

// callOrigin fails the test unless the answer is permitted. If neither mustSucceed nor mustFail is set, any is.
func (f *checkedFleet) callOrigin(operation protocol.Operation, mustSucceed, mustFail bool) *protocol.Error {
	err := f.callLedger(f.origin, operation).Err
	f.addTrace("%T%+v: %v", operation, operation, err)
	f.readyTime = 0 // Each revision loses the part of a soak that is not committed.
	if err != nil && mustSucceed || err == nil && mustFail {
		f.t.Fatalf("%T has the error %v, which the model does not permit", operation, err)
	}
	return err
}

// isStagedID reports whether id is that of the active rollout's assignment.
func (f *checkedFleet) isStagedID(id string) bool {
	active := f.findActiveRollout()
	return active != nil && slices.ContainsFunc(f.plan.listAssignments(), func(other modelAssignment) bool { return other.id == id && other.rollout == active })
}

// assignVersion derives the ID from to if id is empty.
func (f *checkedFleet) assignVersion(id, version, to string, priority int32) {
	id, active := cmp.Or(id, computeAssignmentID(to)), f.findActiveRollout()
	isRefused := f.deleted[version] || f.isStagedID(id) || active != nil && (active.terms.To == to || active.terms.AssignmentID == id)
	if f.callOrigin(&protocol.Assign{Artifact: testArtifact, ID: id, To: to, Version: version, Priority: priority}, !isRefused, isRefused) == nil {
		f.addCall(assignCall, modelAssignment{id: id, to: to, version: version, priority: priority})
	}
	f.runUntilSettled()
}

func (f *checkedFleet) removeAssignment(id string) {
	isRefused := f.isStagedID(id) || !slices.ContainsFunc(f.plan.listAssignments(), func(other modelAssignment) bool { return other.id == id })
	if f.callOrigin(&protocol.Unassign{Artifact: testArtifact, ID: id}, !isRefused, isRefused) == nil {
		f.addCall(unassignCall, modelAssignment{id: id})
	}
	f.runUntilSettled()
}

// deleteVersion may also be refused for the version that the last change has replaced, unless no assignment is left.
func (f *checkedFleet) deleteVersion(version string) {
	isNeeded := f.plan.hasVersion(version) || slices.ContainsFunc(f.rollouts, func(rollout *modelRollout) bool {
		return f.plan.hasRollout(rollout) && f.plan.withRollback(rollout).hasVersion(version)
	})
	if f.callOrigin(&protocol.DeleteVersion{Artifact: testArtifact, Version: version}, len(f.plan.listAssignments()) == 0 && !f.deleted[version], isNeeded) == nil {
		f.deleted[version] = true
	}
	f.runUntilSettled()
}

// startRollout returns nil if the origin refuses the rollout.
func (f *checkedFleet) startRollout(version string, terms protocol.RolloutTerms) (rollout *modelRollout) {
	terms.To = cmp.Or(terms.To, allDevices)
	terms.AssignmentID = computeAssignmentID(terms.To)
	if f.callOrigin(&protocol.StartRollout{Artifact: testArtifact, Version: version, Terms: terms}, false, f.deleted[version] || f.findActiveRollout() != nil) == nil {
		description := f.describeArtifact()
		rollout = &modelRollout{
			start: description.Rollouts[0].Rollout.Start, version: version, terms: terms, startedCount: 1, isOpen: true, admitted: deviceSet{}, failed: deviceSet{}, retried: deviceSet{},
		}
		staged := description.Plan.Assignments[slices.IndexFunc(description.Plan.Assignments, func(other protocol.Assignment) bool { return other.Rollout == rollout.start })]
		f.rollouts = append(f.rollouts, rollout)
		f.addCall(startCall, modelAssignment{id: staged.ID, to: terms.To, version: version, priority: terms.Priority, rollout: rollout, isStaged: true})
	}
	f.runUntilSettled()
	return rollout
}

func buildChange(rollout *modelRollout, action protocol.RolloutAction) *protocol.ChangeRollout {
	return &protocol.ChangeRollout{ID: protocol.RolloutID{Artifact: testArtifact, Start: rollout.start}, Action: action}
}

// changeRollout applies any action but a rollback to the active rollout.
func (f *checkedFleet) changeRollout(action protocol.RolloutAction) {
	rollout := f.findActiveRollout()
	_ = f.callOrigin(buildChange(rollout, action), true, false)
	rollout.state, rollout.isOpen = protocol.RolloutRunning, false
	switch action { //nolint:exhaustive // A resume needs nothing more.
	case protocol.PauseRollout:
		rollout.state = protocol.RolloutPaused
	case protocol.CancelRollout:
		rollout.state = protocol.RolloutCancelled
	case protocol.RetryRollout:
		rollout.isOpen, rollout.evidenceTime = true, 0
		for _, site := range f.sites {
			f.models[site].retried = rollout
		}
	}
	f.runUntilSettled()
}

// judgeRollback says whether a rollback of rollout must succeed or must fail. The origin may refuse one for what it cannot know of other sites.
func (f *checkedFleet) judgeRollback(rollout *modelRollout) (mustSucceed, mustFail bool) {
	if rollout.state == protocol.RolloutRolledBack {
		return true, false
	}
	next, active := f.plan.withRollback(rollout), f.findActiveRollout()
	if !f.plan.hasRollout(rollout) || active != nil && active != rollout || slices.ContainsFunc(testVersions, func(version string) bool { return f.deleted[version] && next.hasVersion(version) }) {
		return false, true
	}
	mustSucceed = !f.hasCutSite()
	for _, device := range f.devices {
		isMatched, winner := matchSelector(rollout.terms.To, device), next.findWinner(device, nil)
		isReached := rollout.admitted[device] || rollout.state == protocol.RolloutComplete && isMatched
		mustFail = mustFail || isReached && winner.version == "" && !device.site.isCut && (isMatched || f.models[device.site].reported[rollout].admitted[device])
		// After a loss of history or a relabeling, any device may count as reached.
		if winner.version == "" || winner.isStaged {
			mustSucceed = mustSucceed && !isReached && !isMatched && device.site.historyNumber == 1
		}
	}
	return mustSucceed, mustFail
}

func (f *checkedFleet) rollBack(rollout *modelRollout) *protocol.Error {
	mustSucceed, mustFail := f.judgeRollback(rollout)
	err := f.callOrigin(buildChange(rollout, protocol.RollBackRollout), mustSucceed, mustFail)
	if err == nil {
		rollout.state, rollout.isOpen, f.plan.rolledBack = protocol.RolloutRolledBack, false, f.plan.withRollback(rollout).rolledBack
	}
	f.runUntilSettled()
	return err
}

func (f *checkedFleet) setRing(device *testDevice, ring string) {
	f.addTrace("%s gets ring=%s", device.name, ring)
	f.mustCall(device.site, &protocol.SetLabels{Name: device.name, Set: map[string]string{"ring": ring}})
	device.ring = ring
	f.runUntilSettled()
}

func (f *checkedFleet) removeDevice(device *testDevice) {
	f.addTrace("%s is removed", device.name)
	f.mustCall(device.site, &protocol.Remove{Name: device.name})
	f.devices = slices.DeleteFunc(f.devices, func(other *testDevice) bool { return other == device })
	f.runUntilSettled()
}

// transferDevice needs the WAN in every site, since one may know an earlier member with the name.
func (f *checkedFleet) transferDevice(device *testDevice, site *testSite) {
	f.removeDevice(device)
	f.addTrace("%s is enrolled in %s", device.name, site.name)
	f.unserved[f.enrollDevice(site, device.name)] = f.models[site].isUnconfirmed
	f.runUntilSettled()
}

func (f *checkedFleet) setOnline(device *testDevice, isOnline bool) {
	f.addTrace("%s is online: %t", device.name, isOnline)
	device.isOnline = isOnline
	f.runUntilSettled()
}

// restartDevice leaves the new start offline before it has repeated its claim, unless isOnline is set.
func (f *checkedFleet) restartDevice(device *testDevice, isOnline bool) {
	f.addTrace("%s restarts", device.name)
	f.registerStart(device)
	f.setOnline(device, isOnline)
}

// failDevice requires that device has its offered message.
func (f *checkedFleet) failDevice(device *testDevice) {
	f.addTrace("%s reports a failure", device.name)
	f.reportFailure(device)
	f.serveDevice(device)
	f.runUntilSettled()
}

func (f *checkedFleet) setCut(site *testSite, isCut bool) {
	f.addTrace("%s is cut off: %t", site.name, isCut)
	site.isCut = isCut
	f.runUntilSettled()
}

func (f *checkedFleet) runFor(duration time.Duration) {
	f.addTrace("%v pass", duration)
	for endsAt := f.now.Add(duration); f.now < endsAt; {
		f.runTick()
	}
	f.runUntilSettled()
}

// testBackup is the export of a site, with the admissions in it.
type testBackup struct {
	file       []byte
	admissions map[*modelRollout]modelRollout
}

func (f *checkedFleet) takeBackup(site *testSite) testBackup {
	f.addTrace("%s writes a backup", site.name)
	return testBackup{file: f.writeBackup(site), admissions: f.copyAdmissions(site)}
}

// recoverSite replaces the history of site by backup, which may be the zero value, and resumes the site. That of the origin must be current.
func (f *checkedFleet) recoverSite(site *testSite, backup testBackup) {
	f.addTrace("%s loses history, and has a backup: %t", site.name, backup.file != nil)
	model := f.models[site]
	for _, device := range f.devices {
		if device.site != site {
			continue
		}
		f.unserved[device] = true
		for _, rollout := range f.rollouts {
			kept, reported := backup.admissions[rollout], model.reported[rollout]
			if rollout.admitted[device] && !kept.admitted[device] && !reported.admitted[device] {
				delete(rollout.admitted, device)
				// No ledger can know that a device of a later wave had another label.
				if wave := model.plan.findWave(rollout, device, 0); wave >= 0 && wave < rollout.startedCount {
					f.lost[device] = append(f.lost[device], rollout)
				}
			}
			if site != f.origin {
				delete(rollout.failed, device)
				if delete(rollout.retried, device); kept.failed[device] || reported.failed[device] {
					rollout.failed[device] = true
				}
			}
		}
	}
	if active := f.findActiveRollout(); site != f.origin {
		model.isUnconfirmed, model.plan = true, modelPlan{}
	} else if active != nil && active.state == protocol.RolloutRunning {
		active.state, active.isOpen = protocol.RolloutPaused, false
	}
	f.replaceHistory(site, backup.file, charter.ContinuityMajority)
	f.resumeSite(site)
}

// upgradeSite exports and imports the ledger of site, which loses nothing.
func (f *checkedFleet) upgradeSite(site *testSite) {
	f.addTrace("%s is upgraded", site.name)
	f.replaceHistory(site, f.writeBackup(site), charter.ContinuityComplete)
	f.resumeSite(site)
}

func (f *checkedFleet) resumeSite(site *testSite) {
	f.readyTime = 0
	f.applyCommand(site, &fsm.Command{})
	f.mustCall(site, &protocol.Resume{})
	f.runUntilSettled()
}
