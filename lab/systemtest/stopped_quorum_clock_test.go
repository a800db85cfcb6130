package systemtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

// isClearAfterStoppedVoterClocks stops every gateway's clock beyond the end of an immobilization, and reads the clearance after readDelay.
func isClearAfterStoppedVoterClocks(t *testing.T, nodeCounts string, readDelay time.Duration) bool {
	f := startFleet(t, fleetOptions{sites: []string{nodeCounts}})
	id, _ := f.clearByImmobilization(30 * time.Second)
	resume := f.injectFault(scenario.ActionStopClock, f.listNodes("s00-gateway")...)
	f.Run(time.Minute)
	resume()
	f.Run(readDelay)
	return f.getClearance(id).Clear
}

func TestRelayRevealsThatTheClocksOfAllVotersHaveStopped(t *testing.T) {
	t.Parallel()
	if isClearAfterStoppedVoterClocks(t, "{gateway: 3, relay: 1, robot: 4}", 5*time.Second) {
		t.Error("the zone is clear 35 s after the end of the immobilization")
	}
}

func TestImmobilizationEndsWhileTheClocksOfAllRelaysStop(t *testing.T) {
	t.Parallel()
	if isClearAfterStoppedVoterClocks(t, "{gateway: 3, robot: 4}", 5*time.Second) {
		t.Error("the zone is clear 35 s after the end of the immobilization")
	}
}

func TestFirstAnswerAfterStoppedClocksCountsNoEndedImmobilization(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 5*time.Second; delay += 700 * time.Millisecond {
		if isClearAfterStoppedVoterClocks(t, "{gateway: 3, robot: 4}", delay) {
			t.Errorf("%v after the clocks have resumed, the zone is clear by an immobilization that has ended", delay)
		}
	}
}

func TestReadThatWaitsAcrossStoppedClocksCountsNoEndedImmobilization(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 8}"}})
	f.clearByImmobilization(30 * time.Second)
	leader := f.findLeader("s00")
	f.mustCall("s00", protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"z01"}}})
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{robot2: {"z01"}}}})
	f.injectFault(scenario.ActionKill, robot2)
	id := f.publishMessage(protocol.Publish{Subject: "z00"})
	var response *protocol.Response
	f.waitUntil(settleTimeout, "a read waits for the robot outside the zone to stop", func() bool {
		response = nil
		f.Enter(leader, func(now monotonic.Time, target *engine.Engine) {
			request := &protocol.Request{Operation: &protocol.ClearanceQuery{ID: id, Zone: "z00"}}
			relayrole.Engine{Engine: target}.Call(now, "s00", request, func(answer *protocol.Response) { response = answer })
		})
		f.Run(300 * time.Millisecond)
		return response == nil
	})
	if f.Run(time.Second); response != nil {
		t.Fatal("the read is answered before the clocks stop")
	}
	resume := f.injectFault(scenario.ActionStopClock, f.listNodes("s00-gateway")...)
	f.Run(time.Minute)
	resume()
	f.waitUntil(settleTimeout, "the read is answered", func() bool { return response != nil })
	if response.Err == nil && response.Clearance.Clear {
		t.Error("the zone is clear 30 s after the end of the immobilization")
	}
}

func TestOneDeviceRevealsThatTheClocksOfAllVotersHaveStopped(t *testing.T) {
	t.Parallel()
	// The immobilized robot is off, so one device runs.
	for delay := time.Duration(0); delay < 6*time.Second; delay += 700 * time.Millisecond {
		if isClearAfterStoppedVoterClocks(t, "{gateway: 3, robot: 2}", delay) {
			t.Errorf("%v after the clocks have resumed, the zone is clear by an immobilization that has ended", delay)
		}
	}
}

func TestNewLeaderNoticesThatTheClocksOfAllVotersHaveStopped(t *testing.T) {
	t.Parallel()
	for _, nodeCounts := range []string{"{gateway: 3, robot: 4}", "{gateway: 3, robot: 2}"} {
		for delay := time.Duration(0); delay < 6*time.Second; delay += 700 * time.Millisecond {
			f := startFleet(t, fleetOptions{sites: []string{nodeCounts}})
			id, _ := f.clearByImmobilization(30 * time.Second)
			leader := f.findLeader("s00")
			f.injectFault(scenario.ActionStopClock, leader)
			resumeFollowers := f.injectFault(scenario.ActionStopClock, excludeNames(f.listNodes("s00-gateway"), leader)...)
			f.Run(time.Minute)
			resumeFollowers()
			if f.Run(delay); f.getClearance(id).Clear {
				t.Errorf("%s: %v after the followers have resumed, the zone is clear by an immobilization that has ended", nodeCounts, delay)
			}
		}
	}
}

// The voter that resumes first has links that are old enough for a proof when it is elected.
func TestFirstAnswersOfALeaderThatResumedEarlierCountNoEndedImmobilization(t *testing.T) {
	t.Parallel()
	for firstIndex := range 3 {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 4}"}})
		id, _ := f.clearByImmobilization(30 * time.Second)
		gateways := f.listNodes("s00-gateway")
		resumeFirst := f.injectFault(scenario.ActionStopClock, gateways[firstIndex])
		f.Run(time.Second)
		var resumeOthers []func()
		for _, name := range excludeNames(gateways, gateways[firstIndex]) {
			resumeOthers = append(resumeOthers, f.injectFault(scenario.ActionStopClock, name))
			f.Run(time.Second)
		}
		f.Run(time.Minute)
		resumeFirst()
		f.Run(5 * time.Second)
		for _, resume := range resumeOthers {
			resume()
		}
		answerCount, clearCount := 0, 0
		for range 100 {
			f.Enter(gateways[firstIndex], func(now monotonic.Time, target *engine.Engine) {
				request := &protocol.Request{Operation: &protocol.ClearanceQuery{ID: id, Zone: "z00"}}
				relayrole.Engine{Engine: target}.Call(now, "s00", request, func(answer *protocol.Response) {
					if answer.Err == nil {
						answerCount++
					}
					if answer.Err == nil && answer.Clearance.Clear {
						clearCount++
					}
				})
			})
			f.Run(50 * time.Millisecond)
		}
		if answerCount == 0 || clearCount > 0 {
			t.Errorf("%s resumes first: %d of %d answers are clear by an immobilization that has ended", gateways[firstIndex], clearCount, answerCount)
		}
	}
}

// findLastClearAnswer stops every gateway's clock for pause, which ends 500 ms after an immobilization.
// It returns how long after the end of that immobilization the last clear answer was requested, or 0.
func findLastClearAnswer(t *testing.T, pause time.Duration) (delay time.Duration) {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 4}"}})
	id, endedAt := f.clearByImmobilization(30 * time.Second)
	f.Run(endedAt + 500*time.Millisecond - pause - f.Now())
	resume := f.injectFault(scenario.ActionStopClock, f.listNodes("s00-gateway")...)
	f.Run(pause)
	resume()
	for range 50 {
		if requestedAt := f.Now(); f.getClearance(id).Clear {
			delay = requestedAt - endedAt
		}
		f.Run(100 * time.Millisecond)
	}
	return delay
}

func TestImmobilizationThatEndsLateInAPauseOfAllVotersCountsNoLonger(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{7 * time.Second, 20 * time.Second} {
		if delay := findLastClearAnswer(t, pause); delay > 0 {
			t.Errorf("after a pause of %v, the zone is clear %v after the end of the immobilization", pause, delay)
		}
	}
}

func TestImmobilizationThatEndsInAShortPauseOfAllVotersCountsNoLonger(t *testing.T) {
	t.Parallel()
	for pause := 600 * time.Millisecond; pause < 6*time.Second; pause += 400 * time.Millisecond {
		if delay := findLastClearAnswer(t, pause); delay > 0 {
			t.Errorf("after a pause of %v, the zone is clear %v after the end of the immobilization", pause, delay)
		}
	}
}

func TestSecondPauseOfAllVotersIsRevealedSoonAfterTheFirst(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 4}"}})
	id, _ := f.clearByImmobilization(30 * time.Second)
	stopClocks := func() {
		resume := f.injectFault(scenario.ActionStopClock, f.listNodes("s00-gateway")...)
		f.Run(time.Minute)
		resume()
	}
	stopClocks()
	f.Run(2500 * time.Millisecond)
	f.mustCall("s00", protocol.Request{Operation: &protocol.Immobilize{Name: robot1, Reason: "test", Duration: 30 * time.Second}})
	stopClocks()
	if f.Run(5 * time.Second); f.getClearance(id).Clear {
		t.Error("the zone is clear 35 s after the end of the second immobilization")
	}
}

func TestSiteWithoutRunningDeviceNoticesThatTheClocksOfAllVotersHaveStopped(t *testing.T) {
	t.Parallel()
	var symptom error
	if isClearAfterStoppedVoterClocks(t, "{gateway: 3, robot: 1}", 5*time.Second) {
		symptom = errors.New("the zone is clear 30 s after the end of the immobilization")
	}
	knownbug.ExpectFailure(t, "K13", symptom)
}

func TestRunningDeviceRevealsAPauseOfAllVotersAndAnotherDevice(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 3}"}})
	id, _ := f.clearByImmobilization(30 * time.Second)
	resume := f.injectFault(scenario.ActionStopClock, append(f.listNodes("s00-gateway"), robot2)...)
	f.Run(time.Minute)
	resume()
	f.Run(5 * time.Second)
	if f.getClearance(id).Clear {
		t.Error("the zone is clear 35 s after the end of the immobilization")
	}
}

func TestFirstAnswerAfterAPauseOfAllVotersAndOneLeafCountsNoEndedImmobilization(t *testing.T) {
	t.Parallel()
	// The robots that run reveal the pause with their next reports.
	countClearAnswers := func(stoppedLeaves ...string) (clearCount int) {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 8}"}})
		id, _ := f.clearByImmobilization(10 * time.Second)
		resume := f.injectFault(scenario.ActionStopClock, append(f.listNodes("s00-gateway"), stoppedLeaves...)...)
		f.Run(20 * time.Second)
		resume()
		for range 30 {
			if f.getClearance(id).Clear {
				clearCount++
			}
			f.Run(100 * time.Millisecond)
		}
		if f.Run(5 * time.Second); f.getClearance(id).Clear {
			t.Fatal("the zone is clear after the running robots have reported")
		}
		return clearCount
	}
	if clearCount := countClearAnswers(); clearCount > 0 {
		t.Fatalf("%d answers are clear although the clocks of all leaves ran", clearCount)
	}
	for _, stoppedLeaves := range [][]string{{robot2}, {robot2, robot3, "s00-robot-0003"}} {
		if clearCount := countClearAnswers(stoppedLeaves...); clearCount > 0 {
			t.Errorf("with %v stopped too, %d answers are clear over 10 s after the end of the immobilization", stoppedLeaves, clearCount)
		}
	}
}

// The polls of a throttled robot wait on it, which must not pass for a pause of the voters.
func TestThrottledRobotsEndNoImmobilization(t *testing.T) {
	t.Parallel()
	for _, robotCount := range []int{2, 3, 8} {
		f := startFleet(t, fleetOptions{sites: []string{fmt.Sprintf("{gateway: 3, robot: %d}", robotCount)}})
		id, _ := f.clearByImmobilization(10 * time.Minute)
		random := rand.New(rand.NewPCG(1, 2))
		for range 30 {
			undo := f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: uint64(500 + random.IntN(8000))}, f.listNodes("s00-robot")[1:]...)
			f.publishMessage(protocol.Publish{Sender: "s00/maps", Size: 50000})
			f.Run(time.Duration(100+random.IntN(3000)) * time.Millisecond)
			if !f.getClearance(id).Clear {
				t.Fatalf("t=%v: with %d robots, the immobilization has ended early", f.Now(), robotCount)
			}
			undo()
			f.Run(time.Duration(100+random.IntN(4000)) * time.Millisecond)
		}
	}
}

func TestNewLeaderNoticesAShortPauseOfAllVoters(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 8}"}})
	id, _ := f.clearByImmobilization(time.Minute)
	f.Run(5 * time.Second)
	leader := f.findLeader("s00")
	f.injectFault(scenario.ActionKill, leader)
	resume := f.injectFault(scenario.ActionStopClock, excludeNames(f.listNodes("s00-gateway"), leader)...)
	f.Run(time.Second)
	resume()
	if f.Run(4 * time.Second); f.getClearance(id).Clear {
		t.Error("the immobilization outlasts a pause of all voters")
	}
}

// sharedPause stops the clocks of all voters together with those of some devices, until just after the end of an immobilization.
type sharedPause struct {
	nodeCounts string
	// The first stoppedCount devices with stoppedPrefix stop too, apart from robot1.
	stoppedPrefix string
	stoppedCount  int
	duration      time.Duration
	// dropsPackets loses what the robots send meanwhile. Otherwise it waits in the voters' sockets.
	dropsPackets bool
}

// findClearAnswer returns an error if a request in the 2 s after the pause gets a clear answer.
func (p sharedPause) findClearAnswer(t *testing.T) error {
	f := startFleet(t, fleetOptions{sites: []string{p.nodeCounts}})
	id, endedAt := f.clearByImmobilization(p.duration + 3*time.Second)
	f.Run(endedAt + 100*time.Millisecond - p.duration - f.Now())
	f.SetFilter(func(from, _ *scenario.Node, _ []byte) bool {
		return !p.dropsPackets || !strings.HasPrefix(from.Name, "s00-robot")
	})
	devices := excludeNames(f.listNodes(p.stoppedPrefix), robot1)[:p.stoppedCount]
	resume := f.injectFault(scenario.ActionStopClock, append(f.listNodes("s00-gateway"), devices...)...)
	f.Run(p.duration)
	f.SetFilter(nil)
	resume()
	var symptom error
	for endAt := f.Now() + 2*time.Second; f.Now() < endAt; f.Run(100 * time.Millisecond) {
		if requestedAt := f.Now(); f.getClearance(id).Clear {
			symptom = fmt.Errorf("%+v: the zone is clear %v after the end of the immobilization", p, requestedAt-endedAt)
		}
	}
	if f.Run(3 * time.Second); f.getClearance(id).Clear {
		t.Errorf("%+v: the zone is clear after the running robots have reported", p)
	}
	return symptom
}

func TestFirstAnswerAfterAPauseOfAllVotersAndMostLeavesCountsNoEndedImmobilization(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{1500 * time.Millisecond, 4 * time.Second, 20 * time.Second} {
		if err := (sharedPause{"{gateway: 3, robot: 8}", "s00-robot", 5, duration, false}).findClearAnswer(t); err != nil {
			t.Error(err)
		}
	}
}

// The scanners have the lowest member indexes, and fill the samples of every relay.
func TestRobotsRevealAPauseOfAllVotersAndAllOtherDevices(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond, 20 * time.Second} {
		if err := (sharedPause{"{gateway: 3, scanner: 18, robot: 3}", "s00-scanner", 18, duration, true}).findClearAnswer(t); err != nil {
			t.Error(err)
		}
	}
}

func TestFirstAnswerAfterAPauseOfAllVotersAndMostRobotsThatLosesPackets(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K13", sharedPause{"{gateway: 3, robot: 8}", "s00-robot", 5, 20 * time.Second, true}.findClearAnswer(t))
}

// The change of leader may add its election to the wait for the silent scanners, but not a second wait.
func TestNewLeaderDoesNotRestartTheWaitForSilentDevices(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "clock-challenge", func(changesLeader bool) error {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1, scanner: 3}"}})
		closure, _ := f.clearByImmobilization(time.Minute)
		baseline, leader := f.waitUntilClear(settleTimeout, closure), f.findLeader("s00")
		f.injectFault(scenario.ActionKill, f.listNodes("s00-scanner")...)
		const firstWait, failoverAllowance = 1500 * time.Millisecond, time.Second
		if f.tryCall(leader, "s00", protocol.Request{Operation: &protocol.ClearanceQuery{ID: closure, Zone: "z00"}}, firstWait) != nil {
			t.Fatalf("the leader answers within %v although the scanners are silent", firstWait)
		}
		if changesLeader {
			f.injectFault(scenario.ActionKill, leader)
		}
		if delay := firstWait + f.waitUntilClear(settleTimeout, closure); delay > baseline+isolationLimit+failoverAllowance {
			return fmt.Errorf("the zone is clear %v after the scanners have failed, and %v while they run", delay, baseline)
		}
		return nil
	})
}

func TestOnlyAWatchOfAZoneMaySkipTheClockProof(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 4}"}, hasZoneState: true})
	f.reportPositions("s00")
	id, _ := f.clearByImmobilization(time.Minute)
	f.mustCall("s00", protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}})
	f.Run(time.Second)
	// No device answers a challenge, and none has been silent for long.
	f.injectFault(scenario.ActionPause, excludeNames(f.listNodes("s00-robot"), robot1)...)
	leader := f.findLeader("s00")
	for query, isAnswerExpected := range map[protocol.ClearanceQuery]bool{
		{Zone: "z00", Watch: true, SkipsClockProof: true}:         true,
		{Zone: "z00", Watch: true}:                                false,
		{Zone: "z00", SkipsClockProof: true}:                      false,
		{Zone: "z00", ID: id, Watch: true, SkipsClockProof: true}: false,
	} {
		var response *protocol.Response
		f.Enter(leader, func(now monotonic.Time, target *engine.Engine) {
			relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: &query}, func(answer *protocol.Response) { response = answer })
		})
		f.Run(100 * time.Millisecond)
		if (response != nil) != isAnswerExpected || response != nil && !response.Clearance.Clear {
			t.Errorf("%+v gets the response %+v, and isAnswerExpected is %t", query, response, isAnswerExpected)
		}
	}
}
