package emulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The nodes of newSpreadFleet. A datagram of 1,000 B takes 100 ms on the radio and on the WAN, and 1 s on a scanner's link.
const (
	gatewayA, gatewayB, robotA, robotB, slowScanner = 0, 1, 2, 3, 4
	secondSiteGateway, thirdSiteGateway             = 5, 6
)

// newSpreadFleet returns a fleet in which each node has its own machine.
func newSpreadFleet(t *testing.T) *testFleet {
	t.Helper()
	spec, err := scenario.Parse([]byte(`
duration: 1s
wan: {rate: 80Kbit}
classes:
  gateway: {formats: [1], rate: 8Gbit, buffer: 1MiB}
  robot: {formats: [1], rate: 8Gbit, buffer: 1MiB}
  scanner: {formats: [1], rate: 8Kbit, buffer: 64KB}
sites:
  - {count: 1, zones: 1, radio_rate: 80Kbit, nodes: {gateway: 2, robot: 2, scanner: 1}}
  - {count: 2, zones: 1, nodes: {gateway: 1}}
`))
	if err != nil {
		t.Fatal(err)
	}
	machines := map[int]int{}
	for index := range spec.Nodes {
		machines[index] = index
	}
	return newScenarioFleet(t, spec, machines)
}

func (f *testFleet) sendBurst(from, to, count int) {
	f.transports[from].Send(slices.Repeat([]datagram.Datagram{{Address: f.sockets[to].Address(), Data: testPayload}}, count))
}

// drainSocket lets the node read what loopback has queued for it.
func (f *testFleet) drainSocket(t *testing.T, index int) {
	t.Helper()
	for range 20 {
		if _, err := f.transports[index].Receive(time.Now()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestMonitorSumsMachinesTowardAPausedReceiver(t *testing.T) {
	for count, isViolation := range map[int]bool{64: false, 65: true} {
		fleet := newTestFleet(t, map[int]int{gateway: 1, remoteGateway: 2})
		// The first datagrams give the robot's machine the offsets of both clocks.
		startedAt := time.Now()
		for _, sender := range []int{gateway, remoteGateway} {
			fleet.send(sender, robot)
			if batch, err := fleet.transports[robot].Receive(time.Now().Add(testTimeout)); len(batch) != 1 {
				t.Fatalf("received %d datagrams with error %v, expected 1", len(batch), err)
			}
		}
		maxOffsetError := time.Since(startedAt)
		fleet.sendSlowly(robot, count)
		time.Sleep(maxOffsetError) // Otherwise the last offer can seem to follow the first read.
		// While the robot catches up, it reads and consumes a few datagrams at a time.
		fleet.drainSocket(t, robot)
		_ = fleet.transports[robot].Close()
		violations := fleet.listViolations(robot)
		if strings.Contains(violations, "node1: outstanding bytes exceeded") != isViolation || strings.Contains(violations, "rate x T") {
			t.Errorf("%d datagrams toward a buffer of 64 give the violations %q", count, violations)
		}
	}
}

func TestMonitorSumsWhatSeveralMachinesOfferAndDrop(t *testing.T) {
	for count, isViolation := range map[int]bool{32: false, 60: true} {
		fleet := newSpreadFleet(t)
		for _, sender := range []int{gatewayA, gatewayB} {
			fleet.transports[sender].state.Nodes[sender].Faults.IsIsolated.Store(true)
			fleet.sendBurst(sender, slowScanner, count)
		}
		fleet.drainSocket(t, slowScanner)
		_ = fleet.transports[slowScanner].Close()
		violations := fleet.listViolations(slowScanner)
		if strings.Contains(violations, "rate x T") != isViolation || strings.Contains(violations, "outstanding") {
			t.Errorf("two bursts of %d datagrams toward a buffer of 64 give the violations %q", count, violations)
		}
	}
}

func TestStalledLeafGetsADatagramThatItReadsOutOfOrder(t *testing.T) {
	transport := newTestFleet(t, map[int]int{gateway: 1}).transports[robot]
	now := ReadClock()
	// The robot's downlink holds 64 ms.
	for _, age := range []time.Duration{time.Millisecond, 200 * time.Millisecond} {
		transit := Transit{From: gateway, To: robot, Size: 1000, Stage: stageIngress, At: now.Add(-age), OfferedAt: now.Add(-age)}
		if !transport.advanceInbound(now, &transit) {
			t.Errorf("the idle downlink dropped a datagram that was read %s late", age)
		}
	}
}

func TestDatagramWithoutTrailerIsNoNotice(t *testing.T) {
	for kind := range kindIngressUsage + 1 {
		if _, trailer, isValid := cutRemoteTrailer(slices.Repeat([]byte{byte(kind)}, 100)); isValid {
			t.Errorf("100 equal bytes are decoded as the trailer %+v", trailer)
		}
	}
}

func TestOfferLogReplaysEventsInTheOrderOfTheirTimes(t *testing.T) {
	for _, test := range []struct {
		name                             string
		interval, releaseDelay           time.Duration
		isRateExceeded, isBufferExceeded bool
	}{
		{"at both limits", time.Millisecond, 64 * time.Millisecond, false, false},
		{"one datagram above the buffer", time.Millisecond, 65 * time.Millisecond, false, true},
		{"5% above the rate", 950 * time.Microsecond, time.Millisecond, true, false},
	} {
		log := &offerLog{node: &NewNetwork(parseTestScenario(t)).Nodes[robot]}
		// Two senders alternate, and the datagrams of the second are read 500 intervals late.
		const count, lag = 3000, 500
		computeOfferTime := func(index int) monotonic.Time { return testStart.Add(time.Duration(index) * test.interval) }
		for index := range count + lag {
			if offerIndex := index - index%2*lag; offerIndex >= 0 && offerIndex < count {
				log.addOffer(&Transit{Size: 1000, OfferedAt: computeOfferTime(offerIndex)}, true)
			}
			log.addRelease(computeOfferTime(index).Add(test.releaseDelay), 1000)
		}
		log.replayAll()
		rateCount, bufferCount := log.node.Monitor.RateBreaches.count.Load(), log.node.Monitor.BufferBreaches.count.Load()
		if (rateCount > 0) != test.isRateExceeded || (bufferCount > 0) != test.isBufferExceeded {
			t.Errorf("%s: %d breaches of the rate and %d of the buffer", test.name, rateCount, bufferCount)
		}
	}
}

func TestRemoteClockIsNeverEarlyAndRemovesVariableDelay(t *testing.T) {
	const leastDelay = time.Millisecond
	var clock remoteClock
	// The other machine reboots twice, and its clock drifts by 100 ppm in either direction.
	for clockID, offset := range []time.Duration{-time.Minute, 30 * time.Minute, 40 * time.Millisecond} {
		for step := range 10_000 {
			elapsed := time.Duration(step) * 10 * time.Millisecond
			trueSentAt := testStart.Add(time.Duration(clockID)*time.Hour + elapsed)
			drift := elapsed / 10_000 * time.Duration(clockID-1)
			trailer := remoteTrailer{sentAt: trueSentAt.Add(drift - offset), clockID: uint32(clockID + 1)}
			converted := trailer.sentAt.Add(clock.updateOffset(trueSentAt.Add(leastDelay*time.Duration(1+step%10)), &trailer))
			if lateness := converted.Sub(trueSentAt); lateness < 0 || lateness > leastDelay+50*time.Microsecond {
				t.Fatalf("with offset %s, the time of step %d is %s late, expected 0 to %s", offset, step, lateness, leastDelay)
			}
		}
	}
}

func TestSharedQueuesLimitTheSumOverMachines(t *testing.T) {
	for name, paths := range map[string][2][2]int{
		"radio, toward robots":   {{gatewayA, robotA}, {gatewayB, robotB}},
		"radio, both directions": {{gatewayA, robotA}, {robotB, gatewayB}},
		"WAN egress":             {{gatewayA, secondSiteGateway}, {gatewayB, thirdSiteGateway}},
		"WAN ingress":            {{secondSiteGateway, gatewayA}, {thirdSiteGateway, gatewayB}},
	} {
		t.Run(name, func(t *testing.T) {
			const countPerPath = 3
			fleet := newSpreadFleet(t)
			var received []<-chan datagram.Datagram
			for index := range fleet.transports {
				received = append(received, fleet.startReceiver(index))
			}
			sentAt := time.Now()
			for _, path := range paths {
				fleet.sendBurst(path[0], path[1], countPerPath)
				time.Sleep(50 * time.Millisecond) // The usage notices cross loopback.
			}
			for _, path := range paths {
				for range countPerPath {
					expectDatagram(t, received[path[1]], fleet.sockets[path[0]].Address())
				}
			}
			if delay, expected := time.Since(sentAt), 2*countPerPath*100*time.Millisecond; delay < expected {
				t.Errorf("both bursts arrived within %s, expected at least %s", delay, expected)
			}
		})
	}
}
