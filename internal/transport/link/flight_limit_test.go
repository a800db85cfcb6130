package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// flightLimitFleet is a robot with 5 Mbit/s that receives a transfer from primary.
type flightLimitFleet struct {
	*network
	primary, standby, robot *node
}

func startFlightLimitFleet(t *testing.T, seed uint64, hasLimits bool, loss, reordering float64) flightLimitFleet {
	robotClass, gatewayClass := robotProfile, gatewayProfile
	robotClass.capabilities.BytesPerSecond, robotClass.jitter, robotClass.loss = 5*megabit, 10*time.Millisecond, loss
	robotClass.capabilities.HasFlightLimits, gatewayClass.capabilities.HasFlightLimits = hasLimits, true
	f := flightLimitFleet{network: newNetwork(t, seed)}
	f.primary, f.standby = f.addNode("a-gateway", gatewayClass), f.addNode("b-gateway", gatewayClass)
	f.robot = attachLeaf(f.network, "a-leaf", robotClass, f.primary)
	f.connect(f.robot, f.standby)
	f.runFor(credit.ReclaimDelay + time.Second)
	f.reordering = reordering
	f.primary.startTransfer(f.robot, Promoted, 1<<30)
	f.runFor(2 * time.Second)
	return f
}

func (f flightLimitFleet) moveToStandby() *Link {
	successor := f.robot.findLink(f.standby)
	f.robot.findLink(f.primary).SetPreferred(false)
	successor.SetPreferred(true)
	f.robot.receiveAndFlush()
	f.standby.startTransfer(f.robot, Promoted, 1<<30)
	return successor
}

func TestSuccessorGetsTheWindowBeyondTheFlightLimitAtOnce(t *testing.T) {
	f := startFlightLimitFleet(t, 1, true, 0.01, 0)
	f.primary.isPaused = true
	f.runFor(200 * time.Millisecond)
	successor := f.moveToStandby()
	f.runFor(150 * time.Millisecond)
	// Without the limit it is at most 10.5 KiB.
	if window := successor.account.Grant().Window; window < 13<<10 {
		t.Errorf("the successor's window is %d, expected at least %d", window, 13<<10)
	}
	delay := 350*time.Millisecond + f.waitUntil(time.Second, "a large window", func() bool { return successor.account.Grant().Window > 30<<10 })
	checkAtMost(t, "time from the pause until the large window", delay, credit.FullWindowReclaimDelay-150*time.Millisecond)
}

func TestFlightLimitLeavesATransferItsRate(t *testing.T) {
	receivedBytes := map[bool]int{}
	for _, hasLimits := range []bool{false, true} {
		f := startFlightLimitFleet(t, 1, hasLimits, 0.03, 0)
		f.runFor(10 * time.Second)
		if limit := f.robot.findLink(f.primary).account.Grant().FlightLimit; limit != 0 != hasLimits {
			t.Fatalf("the flight limit is %d with hasLimits %t", limit, hasLimits)
		}
		receivedBytes[hasLimits] = f.robot.distinctChunkBytes
	}
	if receivedBytes[true] < receivedBytes[false]*97/100 {
		t.Errorf("the robot received %d bytes with the limit, expected 97%% of the %d without it", receivedBytes[true], receivedBytes[false])
	}
}

func TestUrgentDataObeysTheFlightLimitAndItsShorterLease(t *testing.T) {
	for _, idleTime := range []time.Duration{0, credit.FullWindowLease * 5 / 8} {
		f := startFlightLimitFleet(t, 1, true, 0, 0)
		clear(f.primary.sources)
		f.runFor(100 * time.Millisecond)
		f.isDropped = func(*node, *node, []byte) bool { return true }
		f.runFor(idleTime)
		f.primary.startTransfer(f.robot, Safety, 1<<30)
		f.runFor(credit.FullWindowLease / 4)
		sender := f.primary.findLink(f.robot)
		expected := sender.allowance.Grant.FlightLimit
		if idleTime > 0 {
			expected = credit.GetRenewalLimit(64<<10, credit.Urgent)
		}
		if actual := sender.flight.bytes; actual < expected/2 || actual > expected+credit.MinWindow {
			t.Errorf("%d bytes are in flight after an idle time of %v, expected nearly %d", actual, idleTime, expected)
		}
	}
}

// No packet is lost, so each one that is missing takes space until it arrives. The network checks the limits.
func TestLimitsHoldWhenAllPacketsOfARevokedFlightAreLate(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := startFlightLimitFleet(t, seed, true, 0, []float64{0, 0.03, 0.06}[seed%3])
			f.isLate = func(from *node) bool { return from == f.primary }
			f.primary.startTransfer(f.robot, Safety, 1<<30) // Only urgent data would fill the whole window.
			f.runFor(time.Duration(30+f.random.IntN(300)) * time.Millisecond)
			f.moveToStandby()
			f.runFor(time.Duration(80+f.random.IntN(1<<(6+seed%5))) * time.Millisecond)
			f.isLate = func(from *node) bool { return from != f.robot }
			f.standby.startTransfer(f.robot, Safety, 1<<30)
			f.runFor(2 * time.Second)
		})
	}
}
