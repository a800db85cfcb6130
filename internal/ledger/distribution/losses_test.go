package distribution

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The reference model has no origin that loses an entry, so these tests use only the testFleet after a restore.

// runSites advances the distributors for settleTime. The devices answer nothing.
func (f *testFleet) runSites() {
	for endsAt := f.now.Add(settleTime); f.now < endsAt; f.now = f.now.Add(stageInterval) {
		for _, site := range f.sites {
			f.advanceSite(site, func() {})
		}
	}
}

func (f *testFleet) restoreOrigin(backup []byte) {
	f.replaceHistory(f.origin, backup, charter.ContinuityMajority)
	f.runSites()
	f.applyCommand(f.origin, &fsm.Command{})
	f.mustCall(f.origin, &protocol.Resume{})
	f.runSites()
}

func (f *testFleet) requireOffer(expected string, devices ...*testDevice) {
	f.t.Helper()
	for _, device := range devices {
		if actual := getVersion(f.findOffer(device)); actual != expected {
			f.t.Fatalf("%s is offered %q, expected %q", device.name, actual, expected)
		}
	}
}

// completeAfterBackup completes a rollout of v2 to all devices, and returns a backup of the origin from its first wave, which is ring=a.
func (f *checkedFleet) completeAfterBackup() (rollout *modelRollout, backup []byte) {
	f.t.Helper()
	rollout = f.startRollout("v2", buildCanaryTerms(time.Minute))
	f.requireRollout(protocol.RolloutRunning, 1)
	backup = f.writeBackup(f.origin)
	f.runFor(3 * time.Minute)
	f.requireRollout(protocol.RolloutComplete, 2)
	return rollout, backup
}

func TestRestoredOriginSendsALostWaveNoEarlierVersion(t *testing.T) {
	f, _ := newAssignedFleet(t)
	rollout, backup := f.completeAfterBackup()
	f.restoreOrigin(backup)
	f.requireOffer("", f.devices[:devicesPerSite]...)
	f.mustCall(f.origin, buildChange(rollout, protocol.RollBackRollout))
	f.runSites()
	f.requireOffer("v1", f.devices...)
}

func TestRestoredOriginServesALaterWaveIfNoSiteIsAhead(t *testing.T) {
	f, _ := newAssignedFleet(t)
	f.startRollout("v2", buildCanaryTerms(time.Hour))
	f.restoreOrigin(f.writeBackup(f.origin))
	f.requireOffer("v1", f.devices[:devicesPerSite]...)
}

func TestSiteKeepsTheVersionOfALostCompletion(t *testing.T) {
	t.Parallel()
	for _, action := range []protocol.RolloutAction{protocol.ResumeRollout, protocol.CancelRollout} {
		t.Run(action.String(), func(t *testing.T) {
			f, _ := newAssignedFleet(t)
			returning := f.devices[2*devicesPerSite]
			f.setOnline(returning, false)
			rollout, backup := f.completeAfterBackup()
			f.setOnline(returning, true)
			f.restoreOrigin(backup)
			f.mustCall(f.origin, buildChange(rollout, action))
			f.runSites()
			f.requireOffer("v2", f.devices[devicesPerSite:]...)
		})
	}
}

func TestRollbackNamesTheDevicesOfALostWave(t *testing.T) {
	t.Parallel()
	f := newCheckedFleet(t)
	f.setRing(f.devices[devicesPerSite], "a")
	f.assignVersion("", "v1", "site=s01", 0)
	rollout, backup := f.completeAfterBackup()
	f.origin.isCut = true
	f.restoreOrigin(backup)
	if err := f.callLedger(f.origin, buildChange(rollout, protocol.RollBackRollout)).Err; err == nil || !strings.Contains(err.Detail, ": s00-0, s00-1, s00-2, s02-0, s02-1, s02-2;") {
		t.Fatalf("the rollback has the error %v, expected a conflict that names the devices of s00 and s02", err)
	}
}

func TestLossBeforeARolloutWithholdsNoVersion(t *testing.T) {
	t.Parallel()
	f := newCheckedFleet(t)
	site := f.sites[1]
	f.recoverSite(site, testBackup{})
	f.setCut(site, true)
	f.assignVersion("", "v1", allDevices, 0)
	f.startRollout("v2", protocol.RolloutTerms{Soak: time.Hour})
	f.changeRollout(protocol.CancelRollout)
	f.setCut(site, false)
	f.requireVersion("v1", f.devices[devicesPerSite:2*devicesPerSite]...)
}

func TestLossOfTheOriginsHistoryClosesTheStageOfAReleasedSite(t *testing.T) {
	t.Parallel()
	for name, isAhead := range map[string]bool{"with the origin's plan": false, "with a later plan": true} {
		t.Run(name, func(t *testing.T) {
			f, canary := newAssignedFleet(t)
			f.setOnline(canary, false)
			rollout := f.startRollout("v2", buildCanaryTerms(0))
			backup, pinned, expected := f.writeBackup(f.origin), f.devices[devicesPerSite+1], "v1"
			if isAhead {
				expected = "v3"
				f.assignVersion("x", expected, "name="+pinned.name, 1)
			}
			canary.site.isReleased = true
			f.restoreOrigin(backup)
			revision := f.getRevision(canary.site)
			canary.isOnline = true
			f.electLeader(f.origin)
			f.runSites()
			f.requireOffer("v1", canary)
			f.requireOffer(expected, pinned)
			if actual := f.getRevision(canary.site); actual != revision {
				t.Errorf("a new leader has changed the revision %s of a closed stage to %s", revision, actual)
			}
			f.mustCall(f.origin, buildChange(rollout, protocol.ResumeRollout))
			f.runSites()
			f.requireOffer("v2", canary)
		})
	}
}
