package systemtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// loseEnrollmentOfRobot3 reinstalls the gateways from a rosters file that lacks robot3, which keeps running, and
// recovers the site. Every other condition of a resume is then met.
func loseEnrollmentOfRobot3(t *testing.T, site string, isIssuerLost bool) *testFleet {
	isReinstalled := false
	f := startFleet(t, fleetOptions{sites: []string{site}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if isReinstalled && isIssuerLost && config.Credentials.Certificate.Name == robot3 {
			credentials := *config.Credentials
			credentials.Certificate.Signature[0]++
			config.Credentials = &credentials
		}
		if isReinstalled && len(config.Rosters) > 0 {
			genesis := *config.Rosters[0]
			index, _ := genesis.Find(robot3)
			genesis.Members = genesis.Members[:index]
			config.Rosters = []*roster.Roster{&genesis}
		}
	}})
	isReinstalled = true
	f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
	if isIssuerLost {
		f.injectFault(scenario.ActionKill, robot3)()
	}
	f.Run(5 * time.Minute) // The robots have dialed in vain for long.
	f.recoverSite("s00")
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{robot1: {"z00"}, robot2: {"z00"}}, TTL: time.Minute}})
	f.Run(settleTimeout)
	f.Run(f.getPhase("s00").RemainingWait + time.Second)
	return f
}

func TestRunningRobotWhoseEnrollmentIsLostPreventsTheResume(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"{gateway: 3, robot: 3}", "{gateway: 3, relay: 1, robot: 3}"} {
		for _, isEnrolledAgain := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s enrolled=%t", site, isEnrolledAgain), func(t *testing.T) {
				t.Parallel()
				f := loseEnrollmentOfRobot3(t, site, false)
				requireRefusal := func(expectedText string) {
					t.Helper()
					if err := f.callLedger("s00", protocol.Request{Operation: &protocol.Resume{}}).Err; err == nil || !strings.Contains(err.Detail, expectedText) {
						t.Fatalf("the resume was answered with %v, expected a refusal with %q", err, expectedText)
					}
				}
				// The relay follows robot3 in the roster, so it is lost too, and its certificate could be that of a robot.
				lost := append(f.listNodes("s00-relay"), robot3)
				requireRefusal(strings.Join(lost, ", ") + []string{" has", " have"}[len(lost)-1] + " an enrollment that this history lacks")
				if unmarked := f.getPhase("s00").Unmarked; !slices.Equal(unmarked, lost) {
					t.Errorf("the hold awaits %v, expected %v", unmarked, lost)
				}
				if isEnrolledAgain {
					f.mustCall("s00", protocol.Request{Operation: &protocol.Enroll{Name: robot3, Class: "robot", PublicKey: [32]byte{1}}})
					requireRefusal(robot3 + " has not reached this history")
					f.Run(f.getPhase("s00").RemainingWait + time.Second)
				}
				f.mustCall("s00", protocol.Request{Operation: &protocol.Resume{Absent: lost}})
				f.Run(settleTimeout)
				f.requireState("s00-gateway-0000", protocol.PhaseServing)
			})
		}
	}
}

func TestRunningRobotWhoseIssuerIsLostTooPreventsTheResume(t *testing.T) {
	t.Parallel()
	f := loseEnrollmentOfRobot3(t, "{gateway: 3, robot: 3}", true)
	if err := f.callLedger("s00", protocol.Request{Operation: &protocol.Resume{}}).Err; err == nil || !strings.Contains(err.Detail, robot3+" has an enrollment") {
		t.Fatalf("the resume was answered with %v, expected a refusal that names %s", err, robot3)
	}
}

func TestManyAbsentDevicesHideNoLostRobot(t *testing.T) {
	t.Parallel()
	f := loseEnrollmentOfRobot3(t, "{gateway: 3, robot: 3}", false)
	var handhelds []string
	for i := range protocol.MaxLostMemberCount {
		handhelds = append(handhelds, fmt.Sprint("handheld-", i))
	}
	f.mustCall("s00", protocol.Request{Operation: &protocol.ReportLostMembers{Names: handhelds}})
	if err := f.callLedger("s00", protocol.Request{Operation: &protocol.Resume{Absent: handhelds}}).Err; err == nil || !strings.Contains(err.Detail, robot3) {
		t.Fatalf("the resume was answered with %v, expected a refusal that names %s", err, robot3)
	}
}
