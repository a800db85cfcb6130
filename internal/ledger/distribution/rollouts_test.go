package distribution

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Each test is a sequence that has once broken a rollout. The model checks it too.

// newAssignedFleet returns a fleet whose devices have v1, and a device of s01 with the label ring=a.
func newAssignedFleet(t *testing.T) (f *checkedFleet, canary *testDevice) {
	t.Parallel()
	f = newCheckedFleet(t)
	f.assignVersion("", "v1", allDevices, 0)
	canary = f.devices[devicesPerSite]
	f.setRing(canary, "a")
	return f, canary
}

func buildCanaryTerms(soak time.Duration) protocol.RolloutTerms {
	return protocol.RolloutTerms{Waves: []string{"ring=a"}, Soak: soak}
}

func (f *checkedFleet) requireVersion(expected string, devices ...*testDevice) {
	f.t.Helper()
	for _, device := range devices {
		if actual := getVersion(device.message); actual != expected {
			f.t.Fatalf("%s has %q, expected %q", device.name, actual, expected)
		}
	}
}

func (f *checkedFleet) requireRollout(expected protocol.RolloutState, expectedWave int) {
	f.t.Helper()
	if actual := f.describeArtifact().Rollouts[0].Rollout; actual.State != expected || actual.StartedCount != expectedWave {
		f.t.Fatalf("the rollout is %s in wave %d, expected %s in wave %d", actual.State, actual.StartedCount, expected, expectedWave)
	}
}

func TestEmptiedWaveWaitsForADevice(t *testing.T) {
	t.Parallel()
	for name, emptyWave := range map[string]func(*checkedFleet, *testDevice){
		"relabel":         func(f *checkedFleet, canary *testDevice) { f.setRing(canary, "b") },
		"remove":          (*checkedFleet).removeDevice,
		"transfer":        func(f *checkedFleet, canary *testDevice) { f.transferDevice(canary, f.origin) },
		"pin":             func(f *checkedFleet, _ *testDevice) { f.assignVersion("x", "v1", "ring=a", 0) },
		"override of all": func(f *checkedFleet, _ *testDevice) { f.assignVersion("x", "v1", allDevices+","+allDevices, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			f, canary := newAssignedFleet(t)
			f.setOnline(canary, false)
			f.startRollout("v2", buildCanaryTerms(0))
			emptyWave(f, canary)
			f.requireRollout(protocol.RolloutRunning, 1)
			f.requireVersion("v1", f.devices...)
		})
	}
}

func TestRelabeledCanaryTestsNoLaterWave(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.setOnline(f.devices[0], false)
	f.startRollout("v2", protocol.RolloutTerms{Waves: []string{"ring=a", "name=" + f.devices[0].name}})
	f.setRing(canary, "b")
	f.requireRollout(protocol.RolloutRunning, 2)
}

func TestSoakCountsOnlyWhileACanaryIsConnected(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.startRollout("v2", buildCanaryTerms(time.Minute))
	f.setOnline(canary, false)
	f.runFor(2 * time.Minute)
	if actual := f.describeArtifact().Rollouts[0].Waves[0]; actual != (protocol.WaveCounts{Offline: 1}) {
		t.Errorf("the first wave has %+v, expected 1 offline device", actual)
	}
	f.setOnline(canary, true)
	f.setCut(canary.site, true)
	f.runFor(2 * time.Minute)
	f.setCut(canary.site, false)
	f.requireRollout(protocol.RolloutRunning, 1)
	f.runFor(45 * time.Second)
	f.requireRollout(protocol.RolloutRunning, 2)
}

func TestFailureStaysInTheBudget(t *testing.T) {
	t.Parallel()
	for name, hideFailure := range map[string]func(*checkedFleet, *testDevice){
		"restart": func(f *checkedFleet, failed *testDevice) { f.restartDevice(failed, false) },
		"pin": func(f *checkedFleet, failed *testDevice) {
			f.setOnline(failed, false)
			f.assignVersion("x", "v1", "name="+failed.name, 1)
			f.removeAssignment("x")
		},
		"recovery": func(f *checkedFleet, failed *testDevice) {
			f.setOnline(failed, false)
			f.recoverSite(failed.site, testBackup{})
		},
		"upgrade": func(f *checkedFleet, failed *testDevice) {
			f.setOnline(failed, false)
			f.upgradeSite(failed.site)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, canary := newAssignedFleet(t)
			canary.refusedVersion = "v2"
			f.startRollout("v2", protocol.RolloutTerms{Waves: []string{"site=s01"}})
			f.requireRollout(protocol.RolloutFailed, 1)
			hideFailure(f, canary)
			f.changeRollout(protocol.ResumeRollout)
			f.requireRollout(protocol.RolloutFailed, 1)
			f.requireVersion("v1", f.devices[0])
		})
	}
}

func TestAnsweredRetryHoldsNoWaveAfterARestart(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.startRollout("v2", protocol.RolloutTerms{Waves: []string{"site=s01"}, Soak: time.Minute})
	f.failDevice(canary)
	f.changeRollout(protocol.RetryRollout)
	f.restartDevice(canary, false)
	f.runFor(time.Minute)
	f.requireRollout(protocol.RolloutRunning, 2)
}

func TestDeviceThatWasPinnedDuringARetryFailsAgain(t *testing.T) {
	f, canary := newAssignedFleet(t)
	canary.refusedVersion = "v2"
	f.startRollout("v2", buildCanaryTerms(0))
	f.assignVersion("x", "v1", "ring=a", 1)
	f.changeRollout(protocol.RetryRollout)
	f.changeRollout(protocol.PauseRollout)
	f.removeAssignment("x")
	if actual := f.describeArtifact().Rollouts[0].Waves[0]; actual != (protocol.WaveCounts{Failed: 1}) {
		t.Errorf("the first wave has %+v, expected 1 failed device", actual)
	}
}

func TestResumeBeyondTheBudgetAdmitsNoDevice(t *testing.T) {
	f, canary := newAssignedFleet(t)
	returning := []*testDevice{f.devices[0], f.devices[2*devicesPerSite]}
	for _, device := range returning {
		f.setOnline(device, false)
	}
	f.startRollout("v2", protocol.RolloutTerms{Soak: time.Hour})
	f.failDevice(canary)
	for _, device := range returning {
		f.setOnline(device, true)
	}
	f.changeRollout(protocol.ResumeRollout)
	f.requireRollout(protocol.RolloutFailed, 1)
	f.requireVersion("v1", returning...)
}

func TestCompletionWaitsForASiteWithAnUnknownDevice(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.setCut(f.sites[2], true)
	unknown := f.devices[2*devicesPerSite]
	f.setRing(unknown, "a")
	f.startRollout("v2", protocol.RolloutTerms{To: "ring=a"})
	f.requireRollout(protocol.RolloutRunning, 1)
	f.setCut(f.sites[2], false)
	f.requireRollout(protocol.RolloutComplete, 1)
	f.requireVersion("v2", canary, unknown)
}

func TestRollbackRestoresTheOrderOfAssignments(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.assignVersion("", "v2", "ring=a", 0)
	_ = f.rollBack(f.startRollout("v3", protocol.RolloutTerms{}))
	f.requireVersion("v2", canary)
	f.requireVersion("v1", f.devices[0])
}

func TestRollbackRestoresWhatACancelledRolloutHasLeft(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.startRollout("v2", buildCanaryTerms(time.Hour))
	f.changeRollout(protocol.CancelRollout)
	third, fourth := f.startRollout("v3", protocol.RolloutTerms{}), f.startRollout("v4", protocol.RolloutTerms{})
	_, _ = f.rollBack(fourth), f.rollBack(third)
	f.requireVersion("v2", canary)
	f.requireVersion("v1", f.devices[0])
}

func TestRollbackNamesTheDevicesThatItCannotReturn(t *testing.T) {
	t.Parallel()
	f := newCheckedFleet(t)
	f.assignVersion("", "v1", "site=s00", 0)
	err := f.rollBack(f.startRollout("v2", protocol.RolloutTerms{}))
	if err == nil || err.Code != protocol.Conflict || !strings.Contains(err.Detail, ": s01-0, s01-1, s01-2, s02-0, s02-1, s02-2;") {
		t.Fatalf("the rollback has the error %v, expected a conflict that names the devices of s01 and s02", err)
	}
}

func TestVersionForARollbackOutlastsAPin(t *testing.T) {
	f, canary := newAssignedFleet(t)
	rollout := f.startRollout("v2", protocol.RolloutTerms{})
	f.assignVersion("x", "v3", "ring=a", 1)
	f.removeAssignment("x")
	f.deleteVersion("v1")
	if stored := f.mustCall(canary.site, &protocol.ArtifactsQuery{}).Artifacts[0].Previous; !slices.ContainsFunc(stored, func(version protocol.Version) bool { return version.Name == "v1" }) {
		t.Errorf("site %s keeps %v, expected v1 among them", canary.site.name, stored)
	}
	_ = f.rollBack(rollout)
	f.requireVersion("v1", f.devices...)
}

func TestRetiredArtifactKeepsNoVersion(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.removeAssignment(computeAssignmentID(allDevices))
	f.deleteVersion("v1")
	if storedBytes, _ := canary.site.state.Artifacts.SumStoredBytes(); storedBytes != 0 || !f.deleted["v1"] {
		t.Errorf("site %s stores %d bytes, and whether v1 is deleted is %t", canary.site.name, storedBytes, f.deleted["v1"])
	}
}

func TestRolloutKeepsAnAssignmentWithItsID(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.assignVersion("rollout-3", "v1", "ring=a", 1)
	f.startRollout("v2", protocol.RolloutTerms{})
	f.requireVersion("v1", canary)
}

func TestActiveRolloutRefusesItsSelectorAtAnyPriority(t *testing.T) {
	f, _ := newAssignedFleet(t)
	f.startRollout("v2", protocol.RolloutTerms{Priority: 1, Soak: time.Hour})
	if err := f.callLedger(f.origin, &protocol.Assign{Artifact: testArtifact, ID: "x", To: allDevices, Version: "v3"}).Err; err == nil || err.Code != protocol.Conflict {
		t.Errorf("the assignment has the error %v, expected a conflict", err)
	}
}

func TestStopsReachASiteThatRefusesAVersion(t *testing.T) {
	f, canary := newAssignedFleet(t)
	returning := f.devices[devicesPerSite+1]
	canary.site.refusesLarge = true
	f.setOnline(returning, false)
	rollout := f.startRollout("v2", protocol.RolloutTerms{Soak: time.Hour})
	f.assignVersion("x", largeVersion, "name="+f.devices[0].name, 1)
	f.changeRollout(protocol.PauseRollout)
	f.setOnline(returning, true)
	f.requireVersion("v1", returning)
	_ = f.rollBack(rollout)
	f.requireVersion("v1", canary)
}

func TestLossOfTheOriginsHistoryClosesTheStage(t *testing.T) {
	t.Parallel()
	for name, hasLog := range map[string]bool{"with its log": true, "without a log": false} {
		t.Run(name, func(t *testing.T) {
			f, canary := newAssignedFleet(t)
			f.setOnline(canary, false)
			f.startRollout("v2", buildCanaryTerms(0))
			var backup []byte
			if hasLog {
				backup = f.writeBackup(f.origin)
			}
			// The model has no origin without a log.
			f.replaceHistory(f.origin, backup, charter.ContinuityMajority)
			f.advanceSite(f.origin, func() {})
			canary.isOnline, f.now = true, f.now.Add(time.Second)
			f.advanceSite(canary.site, func() {})
			if actual := getVersion(f.findOffer(canary)); actual != "v1" {
				t.Errorf("%s is offered %q, expected v1", canary.name, actual)
			}
		})
	}
}

func TestRecoveredSiteSendsNoEarlierVersion(t *testing.T) {
	t.Parallel()
	t.Run("reported admission", func(t *testing.T) {
		f, canary := newAssignedFleet(t)
		f.startRollout("v2", buildCanaryTerms(time.Hour))
		f.changeRollout(protocol.CancelRollout)
		f.recoverSite(canary.site, testBackup{})
		if actual := getVersion(f.findOffer(canary)); actual != "v2" {
			t.Errorf("%s is offered %q, expected v2", canary.name, actual)
		}
	})
	t.Run("admission without the WAN", func(t *testing.T) {
		f, canary := newAssignedFleet(t)
		f.setOnline(canary, false)
		rollout := f.startRollout("v2", buildCanaryTerms(time.Hour))
		f.setCut(canary.site, true)
		f.setOnline(canary, true)
		f.changeRollout(protocol.PauseRollout)
		f.recoverSite(canary.site, testBackup{})
		f.setCut(canary.site, false)
		f.requireVersion("v2", canary)
		query := &protocol.ArtifactPeersQuery{Artifact: testArtifact, States: []protocol.ArtifactState{protocol.ArtifactPending}}
		if peers := f.mustCall(canary.site, query).ArtifactPeers.Peers; len(peers) != 1 || peers[0].Cause != "admission_lost" {
			t.Errorf("the pending peers are %+v, expected %s with the cause admission_lost", peers, canary.name)
		}
		_ = f.rollBack(rollout)
		f.requireVersion("v1", canary)
	})
	t.Run("old backup without the WAN", func(t *testing.T) {
		f, canary := newAssignedFleet(t)
		backup := f.takeBackup(canary.site)
		f.startRollout("v2", protocol.RolloutTerms{})
		f.setCut(canary.site, true)
		f.recoverSite(canary.site, backup)
		f.requireVersion("v2", canary)
	})
}

// 0.4.0 wrote the export after these calls: v1 to all devices, v2 to ring=a, a complete rollout of v3, and one of v4, whose
// first wave, ring=a, had 54 s of its soak left.
func TestImportedRolloutsContinueAndRollBack(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile("testdata/rollouts-0.4.0.kwx")
	testcheck.RequireNoError(t, err)
	f := newTestFleet(t, 3)
	f.now = f.now.Add(time.Minute)
	f.mustCall(f.origin, &protocol.SetLabels{Name: f.devices[0].name, Set: map[string]string{"ring": "a"}})
	f.replaceHistory(f.origin, file, charter.ContinuityComplete)
	f.mustCall(f.origin, &protocol.Resume{})
	requireOffers := func(expected ...string) {
		t.Helper()
		if actual := []string{getVersion(f.findOffer(f.devices[0])), getVersion(f.findOffer(f.devices[1]))}; !slices.Equal(actual, expected) {
			t.Fatalf("the devices are offered %q, expected %q", actual, expected)
		}
	}
	f.devices[0].message = f.findOffer(f.devices[0])
	f.reportClaim(f.devices[0])
	for _, step := range []struct {
		duration time.Duration
		expected string
	}{{50 * time.Second, "v3"}, {10 * time.Second, "v4"}} {
		for endsAt := f.now.Add(step.duration); f.now < endsAt; f.now = f.now.Add(stageInterval) {
			f.advanceSite(f.origin, func() {})
		}
		requireOffers("v4", step.expected)
	}
	for i, expected := range [][]string{{"v3", "v3"}, {"v2", "v1"}} {
		id := protocol.RolloutID{Artifact: testArtifact, Start: f.describeArtifact().Rollouts[i].Rollout.Start}
		f.mustCall(f.origin, &protocol.ChangeRollout{ID: id, Action: protocol.RollBackRollout})
		requireOffers(expected...)
	}
}

func TestOverloadedSiteAdmitsNoDevice(t *testing.T) {
	f, canary := newAssignedFleet(t)
	f.setOnline(canary, false)
	f.startRollout("v2", buildCanaryTerms(time.Hour))
	canary.site.isOverloaded, canary.isOnline = true, true
	for range 50 {
		f.runTick()
	}
	f.requireVersion("v1", canary)
	canary.site.isOverloaded = false
	f.runUntilSettled()
	f.requireVersion("v2", canary)
}
