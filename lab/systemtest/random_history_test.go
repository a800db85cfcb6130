package systemtest

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

var (
	historyRunCount = flag.Int("history.runs", 16, "number of runs of TestNoRobotEntersAnOccupiedZoneAcrossHistories")
	historySeed     = flag.Int("history.seed", 0, "seed of its first run")
)

// Each run loses committed entries twice, under wrong wall clocks and delayed calls, and an operator follows the runbook.
func TestNoRobotEntersAnOccupiedZoneAcrossHistories(t *testing.T) {
	t.Parallel()
	disasters := []func(*warehouse){
		(*warehouse).loseMajority, (*warehouse).loseEveryDisk, (*warehouse).rollBackEveryVolume, (*warehouse).recoverBesideRunningVoters,
	}
	for seed := *historySeed; seed < *historySeed+*historyRunCount; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			draw := rand.New(rand.NewPCG(uint64(seed), 0))
			w := startWarehouse(startFleet(t, fleetOptions{hasZoneState: true, zoneCount: len(warehouseZones), discardsLog: !*printsLogs}), draw)
			for _, disaster := range []int{seed % len(disasters), draw.IntN(len(disasters))} {
				for _, gateway := range w.gateways {
					w.Apply(scenario.Fault{Action: scenario.ActionClockSkew, Offset: w.drawDuration(48*time.Hour) - 24*time.Hour}, gateway)
				}
				w.Run(w.drawDuration(10 * time.Second))
				disasters[disaster](w)
				w.restoreVoters()
				entryCount := w.entryCount
				w.waitUntil(5*time.Minute, "a further person enters", func() bool { return w.entryCount > entryCount })
			}
			// A duplicate blocks its zones from now on.
			w.machines = append(w.machines, w.StartClone(robot1))
			w.loseMajority()
			w.Run(settleTimeout)
		})
	}
}

// disturbRobot starts a random fault of a robot, which ends by itself.
func (w *warehouse) disturbRobot(actions ...scenario.Action) {
	robots := w.listNodes("s00-robot")
	robot, action := robots[w.draw.IntN(len(robots))], actions[w.draw.IntN(len(actions))]
	if w.faultCounts[robot] == 0 {
		w.Schedule(w.drawDuration([]time.Duration{5 * time.Second, 90 * time.Second}[w.draw.IntN(2)]), w.injectFault(action, robot))
	}
}

func (w *warehouse) disturbAnyRobot() {
	w.disturbRobot(scenario.ActionPause, scenario.ActionPowerLoss, scenario.ActionIsolate, scenario.ActionWipe)
}

func (w *warehouse) drawSurvivor() (survivor string, others []string) {
	survivor = w.gateways[w.draw.IntN(len(w.gateways))]
	return survivor, excludeNames(w.gateways, survivor)
}

// loseMajority destroys the disks of all voters but one, which lags.
func (w *warehouse) loseMajority() {
	survivor, others := w.drawSurvivor()
	reconnect := w.injectFault(scenario.ActionIsolate, survivor)
	w.disturbAnyRobot()
	w.Run(w.drawDuration(10 * time.Second))
	startEmpty := w.injectFault(scenario.ActionWipe, others...)
	reconnect()
	if w.draw.IntN(2) == 0 {
		startEmpty()
	} else {
		defer startEmpty()
	}
	w.disturbAnyRobot()
	w.Run(settleTimeout)
	w.recoverThrough(survivor, "s00", charter.Request{})
	w.followRunbook(survivor, true)
}

func (w *warehouse) loseEveryDisk() {
	// The fleet directory has the counter.
	next := w.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.History.Number + 1
	w.disturbAnyRobot()
	w.injectFault(scenario.ActionWipe, w.gateways...)()
	w.Run(settleTimeout)
	w.recoverThrough(w.gateways[0], "s00", charter.Request{MinNumber: next})
	w.disturbAnyRobot()
	w.followRunbook(w.gateways[0], true)
}

// rollBackEveryVolume violates an assumption, which only a connected robot can reveal.
func (w *warehouse) rollBackEveryVolume() {
	w.waitUntil(2*time.Minute, "the robots have no fault", func() bool { return len(w.listFaultyRobots()) == 0 })
	w.Run(settleTimeout)
	volumes := map[string]*store.MemFS{}
	for _, gateway := range w.gateways {
		volumes[gateway] = w.GetDisk(gateway).Clone()
	}
	w.Run(w.drawDuration(20 * time.Second))
	restart := w.injectFault(scenario.ActionKill, w.gateways...)
	for _, gateway := range w.gateways {
		w.SetDisk(gateway, volumes[gateway])
	}
	w.Run(w.drawDuration(5 * time.Second))
	restart()
	w.Run(settleTimeout)
	w.followRunbook(w.gateways[0], true)
}

// recoverBesideRunningVoters violates an assumption too. The robots roam between both ledgers, and none is wiped or absent.
func (w *warehouse) recoverBesideRunningVoters() {
	survivor, others := w.drawSurvivor()
	isForked := true
	var roam func()
	roam = func() {
		if !isForked {
			return
		}
		sides := [2][]string{{survivor}, slices.Clone(others)}
		for _, machine := range w.machines {
			side := w.draw.IntN(3) / 2
			sides[side] = append(sides[side], machine)
		}
		w.cutPaths(sides[0], sides[1])
		w.Schedule(w.drawDuration(20*time.Second), roam)
	}
	roam()
	w.Run(settleTimeout)
	w.recoverThrough(survivor, "s00", charter.Request{})
	w.disturbRobot(scenario.ActionPause, scenario.ActionPowerLoss)
	w.followRunbook(survivor, false)
	w.Run(w.drawDuration(time.Minute))
	isForked = false
	w.injectFault(scenario.ActionWipe, others...)()
	w.SetFilter(nil)
}

func (w *warehouse) listFaultyRobots() []string {
	return slices.DeleteFunc(w.listNodes("s00-robot"), func(robot string) bool { return w.faultCounts[robot] == 0 })
}

// followRunbook returns once gateway says that the site is serving.
func (w *warehouse) followRunbook(gateway string, mayNameAbsentRobots bool) {
	call := func(request protocol.Request) *protocol.Response {
		return w.tryCall(gateway, "s00", request, settleTimeout)
	}
	for deadline := w.Now() + 20*time.Minute; w.Now() < deadline; w.Run(time.Second) {
		response := call(protocol.Request{Operation: &protocol.HealthQuery{}})
		if !isSuccess(response) {
			continue
		}
		switch status := response.Health.Phase; status.Phase {
		case protocol.PhaseServing:
			return
		case protocol.PhaseHalted:
			w.recoverThrough(gateway, "s00", charter.Request{})
		case protocol.PhaseHeld:
			resume := &protocol.Resume{}
			if mayNameAbsentRobots {
				resume.Absent = w.listFaultyRobots()
			}
			if hasClone := len(w.machines) > len(w.listNodes("s00-robot")); hasClone {
				resume.Absent = append(resume.Absent, robot1) // The receipts of a duplicate do not count.
			}
			// The operator tries at once, so only the ledger enforces the conditions. The ticket precedes the check.
			request := protocol.Request{Operation: resume, Ticket: response.Ticket}
			if !slices.ContainsFunc(warehouseZones, func(zone string) bool {
				return w.isOccupied[zone] && !isSuccess(call(protocol.Request{Operation: &protocol.CloseZone{Zone: zone, Holder: "operator"}}))
			}) {
				call(request)
				w.sendDelayedCopy(request)
			}
		}
	}
	w.t.Fatalf("t=%v: the site is not serving: %+v", w.Now(), call(protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Phase)
}

func (w *warehouse) restoreVoters() {
	w.Run(settleTimeout)
	w.changeVoters(time.Minute, "s00", w.gateways...)
	w.waitUntilRedundant(time.Minute)
	w.followRunbook(w.gateways[0], true)
}
