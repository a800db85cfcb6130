package distribution

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A checkedFleet compares a testFleet with the reference model. The product chooses when it admits a device or starts a wave.
// The model checks that it permits each such step, and that none is due once the fleet has settled.

// settleTime exceeds idlePollInterval.
const settleTime = 6 * time.Second

// siteModel is what one site must know.
type siteModel struct {
	plan modelPlan
	// isUnconfirmed lasts from a loss of history until the site has the origin's plan.
	isUnconfirmed bool
	// isSynchronized means that the site was connected and had the origin's plan after the last observed command.
	isSynchronized bool
	// reported has the admissions and failures that the origin has learned.
	reported map[*modelRollout]modelRollout
	// retried is the rollout of a retry that has not reached the site, or nil.
	retried *modelRollout
}

type checkedFleet struct {
	*testFleet
	plan     modelPlan
	rollouts []*modelRollout
	models   map[*testSite]*siteModel
	deleted  map[string]bool
	// unserved has the devices that were offered nothing since their site's loss of history. lost has the admissions that ended with it.
	unserved deviceSet
	lost     map[*testDevice][]*modelRollout
	// readyTime is how long the model has had every condition of the next wave but the soak.
	readyTime time.Duration
	// remainingSoak is the product's last answer.
	remainingSoak time.Duration
	isChanged     bool
	trace         []string
}

var testVersions = []string{"v1", "v2", "v3", "v4", largeVersion}

func newCheckedFleet(t *testing.T) *checkedFleet {
	f := &checkedFleet{
		testFleet: newTestFleet(t, 3), models: map[*testSite]*siteModel{}, deleted: map[string]bool{}, unserved: deviceSet{}, lost: map[*testDevice][]*modelRollout{},
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("after:\n" + strings.Join(f.trace, "\n"))
		}
		// Package testing keeps the cleanup of a parallel test until all tests end.
		*f = checkedFleet{}
	})
	for _, site := range f.sites {
		f.models[site] = &siteModel{}
	}
	for _, version := range testVersions {
		f.putVersion(version)
	}
	return f
}

func (f *checkedFleet) addTrace(format string, arguments ...any) {
	f.trace, f.isChanged = append(f.trace, fmt.Sprintf(format, arguments...)), true
}

func (f *checkedFleet) findActiveRollout() *modelRollout {
	if last := len(f.rollouts) - 1; last >= 0 && f.rollouts[last].state.IsActive() {
		return f.rollouts[last]
	}
	return nil
}

func (f *checkedFleet) isReachable(site *testSite) bool { return site == f.origin || !site.isCut }

func (f *checkedFleet) hasCutSite() bool {
	return slices.ContainsFunc(f.sites, func(site *testSite) bool { return site.isCut })
}

func (f *checkedFleet) getRevision(site *testSite) protocol.Revision {
	if a := site.state.Artifacts.FindArtifact(testArtifact); a != nil {
		return a.Plan.Revision
	}
	return protocol.Revision{}
}

func (f *checkedFleet) isSynchronized(site *testSite) bool { return f.models[site].isSynchronized }

// observeProduct follows each command.
func (f *checkedFleet) observeProduct() {
	active := f.findActiveRollout()
	if active != nil && active.state == protocol.RolloutRunning {
		f.observeRollout(active)
	}
	if f.plan.open = nil; active != nil && active.isOpen {
		f.plan.open, f.plan.startedCount = active, active.startedCount
	}
	for _, site := range f.sites {
		model := f.models[site]
		model.isSynchronized = f.isReachable(site) && f.getRevision(site) == f.getRevision(f.origin) && (!model.isUnconfirmed || !f.isIncomplete(site))
		if model.isSynchronized {
			f.plan.listAssignments() // The copy shares the cached result.
			f.applyRetry(site)
			model.plan, model.isUnconfirmed = f.plan, false
		}
		f.observeAdmissions(site)
	}
}

// applyRetry does nothing in a site that has lost history, which cannot tell whether it has carried out the retry.
func (f *checkedFleet) applyRetry(site *testSite) {
	model := f.models[site]
	for _, device := range f.devices {
		if rollout := model.retried; rollout != nil && !model.isUnconfirmed && device.site == site && rollout.failed[device] && matchSelector(rollout.terms.To, device) {
			delete(rollout.failed, device)
			rollout.retried[device] = true
		}
	}
	model.retried = nil
}

func (f *checkedFleet) isIncomplete(site *testSite) bool {
	reports := f.mustCall(site, &protocol.PlansQuery{Origin: f.origin.name}).Plans
	return len(reports) > 0 && reports[0].IsIncomplete
}

// applyStops follows a turn of the origin, in which each connected site has got its stops, also if it lacks a version.
func (f *checkedFleet) applyStops() {
	for _, site := range f.sites {
		if model := f.models[site]; f.isReachable(site) {
			model.plan.rolledBack = f.plan.rolledBack
			if open := model.plan.open; open != nil && !open.isOpen && (open.state != protocol.RolloutComplete || !f.plan.hasRollout(open)) {
				model.plan.open = nil
			}
		}
	}
}

func (f *checkedFleet) isAdmissible(device *testDevice) bool {
	plan := &f.models[device.site].plan
	if plan.open == nil || !device.isOnline || f.models[device.site].isUnconfirmed || !device.site.state.Phase.IsServing() {
		return false
	}
	wave := plan.findWave(plan.open, device, plan.startedCount)
	return wave >= 0 && wave < plan.startedCount
}

func (f *checkedFleet) observeAdmissions(site *testSite) {
	for _, device := range f.devices {
		if device.site == site && site.admitted.Contains(device.index) {
			f.addTrace("  %s is admitted", device.name)
			if !f.isAdmissible(device) {
				f.t.Fatalf("%s is admitted outside an open wave", device.name)
			}
			f.models[site].plan.open.admitted[device] = true
			delete(f.lost, device) // No ledger knows that it has another rollout's version.
		}
	}
	site.admitted = nil
}

// waveState sums the devices of the started waves in the sites that report to the origin.
type waveState struct {
	failedCount, retriedCount int
	// The other counts are of the last started wave. untestedCount omits the failed devices.
	currentCount, untestedCount, pendingCount int
	// silentSites has the sites that do not report although they matter.
	silentSites []string
}

func (f *checkedFleet) evaluateWaves(rollout *modelRollout) (state waveState) {
	for _, site := range f.sites {
		isLast := rollout.startedCount > len(rollout.terms.Waves)
		if !f.isSynchronized(site) && (len(f.models[site].reported[rollout].admitted) > 0 || isLast && allowsSite(rollout.terms.To, site)) {
			state.silentSites = append(state.silentSites, site.name)
		}
	}
	for _, device := range f.devices {
		wave := f.plan.findWave(rollout, device, rollout.startedCount)
		if wave < 0 || wave >= rollout.startedCount || !f.isSynchronized(device.site) {
			continue
		}
		if rollout.failed[device] {
			state.failedCount++
			continue
		}
		if rollout.retried[device] {
			state.retriedCount++
		}
		if wave < rollout.startedCount-1 {
			continue
		}
		state.untestedCount++
		if device.isOnline && rollout.admitted[device] && !rollout.retried[device] && device.isClaimed && getVersion(device.message) == rollout.version && device.site.state.Phase.IsServing() {
			state.currentCount++
		} else if device.isOnline {
			state.pendingCount++
		}
	}
	return state
}

func (f *checkedFleet) observeRollout(rollout *modelRollout) {
	a := f.origin.state.Artifacts.FindArtifact(testArtifact)
	actual := a.Rollouts[len(a.Rollouts)-1]
	isAdvanced := actual.StartedCount > rollout.startedCount || actual.State == protocol.RolloutComplete
	isOpened := !rollout.isOpen && slices.ContainsFunc(a.Plan.Assignments, func(other protocol.Assignment) bool { return other.Stage != nil && other.Stage.IsOpen })
	if !isAdvanced && !isOpened && actual.State == protocol.RolloutRunning {
		return
	}
	f.addTrace("  the rollout is %s in wave %d", actual.State, actual.StartedCount)
	state, budget := f.evaluateWaves(rollout), int(rollout.terms.MaxFailed.Count)
	isEmptyLast := rollout.startedCount > max(len(rollout.terms.Waves), 1) && state.untestedCount == 0
	switch {
	case actual.State == protocol.RolloutFailed:
		if state.failedCount <= budget {
			f.t.Fatalf("the rollout has failed within its budget %d: %+v", budget, state)
		}
	case state.failedCount > budget || isAdvanced && state.failedCount+state.retriedCount > budget:
		f.t.Fatalf("the rollout continues beyond its budget %d: %+v", budget, state)
	case len(state.silentSites) > 0:
		f.t.Fatalf("the rollout continues without a report of %q", state.silentSites)
	case isAdvanced && !isEmptyLast && (state.currentCount == 0 || rollout.evidenceTime+stageInterval < rollout.terms.Soak):
		f.t.Fatalf("wave %d has passed after %v of its soak %v: %+v", rollout.startedCount, rollout.evidenceTime, rollout.terms.Soak, state)
	}
	if isAdvanced {
		rollout.evidenceTime, f.readyTime = 0, 0
	}
	rollout.state, rollout.startedCount, rollout.isOpen = actual.State, actual.StartedCount, actual.State == protocol.RolloutRunning
	if actual.State == protocol.RolloutComplete {
		f.addCall(completeCall, modelAssignment{id: rollout.terms.AssignmentID, to: rollout.terms.To, rollout: rollout})
	}
}

func (f *checkedFleet) addCall(kind callKind, assignment modelAssignment) {
	f.plan.calls = append(slices.Clip(f.plan.calls), modelCall{kind: kind, modelAssignment: assignment})
}

// serveDevice checks the offer to device, and lets the device fetch and answer it.
func (f *checkedFleet) serveDevice(device *testDevice) {
	model, offer := f.models[device.site], f.findOffer(device)
	if offer == nil {
		return
	}
	expected := model.plan.findWinner(device, nil).version
	for _, rollout := range f.lost[device] {
		if winner := model.plan.findWinner(device, rollout); winner.rollout == rollout && winner.isStaged && !rollout.admitted[device] {
			expected = ""
		}
	}
	if actual := getVersion(offer); actual != expected || model.isUnconfirmed {
		f.t.Fatalf("%s is offered %q, expected %q; its site awaits the origin's plan: %t", device.name, actual, expected, model.isUnconfirmed)
	}
	delete(f.unserved, device)
	delete(f.lost, device)
	isNew := device.message == nil || device.message.GetID() != offer.GetID()
	if device.isOnline && isNew {
		f.addTrace("  %s gets %s", device.name, expected)
		device.message, device.isFailed, device.isClaimed = offer, false, false
	}
	if device.isOnline && !device.isClaimed {
		f.reportClaim(device)
	}
	for _, rollout := range f.rollouts {
		if !rollout.admitted[device] || rollout.version != expected {
			continue
		}
		if device.isOnline && isNew {
			delete(rollout.retried, device)
		}
		if device.isFailed && device.message.GetID() == offer.GetID() && !rollout.retried[device] {
			rollout.failed[device] = true
		}
	}
}

func (f *checkedFleet) runTick() {
	f.now = f.now.Add(stageInterval)
	f.gossipRosters()
	f.observeProduct()
	for _, site := range f.sites {
		f.advanceSite(site, f.observeProduct)
		f.applyStops()
		for _, device := range f.devices {
			if device.site == site {
				f.serveDevice(device)
			}
		}
	}
	if rollout := f.findActiveRollout(); rollout != nil && rollout.state == protocol.RolloutRunning {
		state := f.evaluateWaves(rollout)
		if state.currentCount > 0 {
			rollout.evidenceTime += stageInterval
			// The model treats a report as instantaneous, so no action may come between the last reports of a wave and its end.
			if remaining := f.describeArtifact().Rollouts[0].RemainingSoak; remaining != f.remainingSoak {
				f.remainingSoak, f.isChanged = remaining, f.isChanged || remaining == 0
			}
		}
		isReady := state.currentCount > 0 && state.pendingCount == 0 && state.failedCount+state.retriedCount == 0 && f.origin.state.Phase.IsServing()
		if f.readyTime += stageInterval; !isReady || slices.ContainsFunc(f.sites, func(site *testSite) bool { return !f.isSynchronized(site) }) {
			f.readyTime = 0
		}
	}
}

// runUntilSettled runs the fleet until nothing has changed for settleTime, and checks that nothing is due.
func (f *checkedFleet) runUntilSettled() {
	for idleTime := time.Duration(0); idleTime < settleTime; idleTime += stageInterval {
		f.isChanged = false
		if f.runTick(); f.isChanged {
			idleTime = 0
		}
	}
	for _, site := range f.sites {
		if f.isSynchronized(site) {
			f.models[site].reported = f.copyAdmissions(site)
		} else if !site.isCut && !site.refusesLarge && slices.ContainsFunc(f.plan.listAssignments(), func(other modelAssignment) bool { return allowsSite(other.to, site) }) {
			f.t.Fatalf("the connected site %s lacks the origin's plan", site.name)
		}
	}
	for _, device := range f.devices {
		f.checkSettledDevice(device)
	}
	if rollout := f.findActiveRollout(); rollout != nil && rollout.state == protocol.RolloutRunning && f.origin.state.Phase.IsServing() {
		if state := f.evaluateWaves(rollout); state.failedCount > int(rollout.terms.MaxFailed.Count) || f.readyTime > rollout.terms.Soak+settleTime/2 {
			f.t.Fatalf("the rollout has neither failed nor advanced after %v: %+v", f.readyTime, state)
		}
	}
}

func (f *checkedFleet) checkSettledDevice(device *testDevice) {
	model := f.models[device.site]
	if f.isSynchronized(device.site) && f.isAdmissible(device) && !model.plan.open.admitted[device] {
		f.t.Fatalf("%s is connected in an open wave, and not admitted", device.name)
	}
	winner := model.plan.findWinner(device, nil)
	mayBeAdmitted := f.unserved[device] && slices.ContainsFunc(f.rollouts, func(rollout *modelRollout) bool {
		assumed := model.plan.findWinner(device, rollout)
		return assumed.rollout == rollout && assumed.isStaged && !rollout.admitted[device]
	})
	// A site that is behind may lack the version that a rollback has restored.
	mayLackVersion := len(model.plan.rolledBack) > 0 && !f.isSynchronized(device.site)
	if winner.version != "" && f.findOffer(device) == nil && !mayBeAdmitted && !mayLackVersion && !model.isUnconfirmed && device.site.state.Phase.IsServing() {
		f.t.Fatalf("%s is offered nothing, expected %q", device.name, winner.version)
	}
}

// copyAdmissions returns each rollout with only the devices of site.
func (f *checkedFleet) copyAdmissions(site *testSite) map[*modelRollout]modelRollout {
	copies := map[*modelRollout]modelRollout{}
	for _, rollout := range f.rollouts {
		copied := modelRollout{admitted: maps.Clone(rollout.admitted), failed: maps.Clone(rollout.failed)}
		maps.Copy(copied.failed, rollout.retried)
		maps.DeleteFunc(copied.admitted, func(device *testDevice, _ bool) bool { return device.site != site })
		copies[rollout] = copied
	}
	return copies
}
