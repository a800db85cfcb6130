package peer

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/bench/internal/workload"
	"github.com/kernwick/kernwick/lab/report"
)

func loadStreams(t *testing.T, name string, system System) (*workload.Workload, []*stream) {
	t.Helper()
	w, err := workload.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	streams, err := planStreams(w, system)
	if err != nil {
		t.Fatal(err)
	}
	return w, streams
}

func TestBatchIsDueWithItsLastBroadcast(t *testing.T) {
	w, streams := loadStreams(t, "peer-saturation", System{broker.Mosquitto, BatchSize})
	s := streams[0]
	if len(s.scheduledTimes) != 2250 || len(s.publications) != 188 {
		t.Fatalf("%d samples in %d publications, expected 2250 in 188", len(s.scheduledTimes), len(s.publications))
	}
	first, last := s.publications[0], s.publications[187]
	if first.at != s.scheduledTimes[11] || len(first.payload) != 12<<10 || last.at != s.scheduledTimes[2249] || len(last.payload) != 6<<10 {
		t.Errorf("the first batch has %d bytes at %v, and the last %d at %v", len(first.payload), first.at, len(last.payload), last.at)
	}
	if actual := listSubscriptions(streams, w.Scenario.FindClass("robot"), BatchSize)[0]; actual.MaxInflightMessages != 5 || actual.CommitInterval != 0 {
		t.Errorf("subscription = %+v, expected 5 messages in flight and no commit interval", actual)
	}
}

func TestPatchesArePacedAndReachOnlyRobots(t *testing.T) {
	w, streams := loadStreams(t, "peer-patch", System{broker.NATS, 1})
	chunks := streams[1].publications
	if len(chunks) != 256 || chunks[127].at != 127*65536*time.Microsecond || chunks[128].at != 10*time.Second {
		t.Errorf("found %d chunks, expected two patches of 128 at 4 Mbit/s, 10 s apart", len(chunks))
	}
	robot, scanner := listSubscriptions(streams, w.Scenario.FindClass("robot"), 1), listSubscriptions(streams, w.Scenario.FindClass("scanner"), 1)
	if len(scanner) != 1 || len(robot) != 2 || robot[0].MaxInflightMessages != 60 || robot[1].MaxInflightMessages != 2 {
		t.Errorf("subscriptions: robot %+v, scanner %+v", robot, scanner)
	}
}

func TestTrackerMeasuresToTheLastReceipt(t *testing.T) {
	tracker := newTracker()
	tracker.addStream([]time.Duration{0, 10 * time.Millisecond}, 2, 2)
	tracker.addStream([]time.Duration{5 * time.Millisecond}, 1, 2)
	record := func(milliseconds int, receipt device.Receipt) {
		if err := tracker.recordReceipt(time.Duration(milliseconds)*time.Millisecond, receipt); err != nil {
			t.Fatal(err)
		}
	}
	record(20, device.Receipt{NodeIndex: 0, MessageCount: 2})
	record(30, device.Receipt{NodeIndex: 1, MessageCount: 1})
	record(35, device.Receipt{NodeIndex: 0, MessageCount: 2})
	if m := tracker.buildMeasurement(); m.P50 != 30 || m.P99 != report.Infinite || m.PatchTime != report.Infinite || m.PendingCount != 2 {
		t.Errorf("measurement with pending deliveries = %+v", m)
	}
	record(50, device.Receipt{NodeIndex: 1, MessageCount: 2})
	record(105, device.Receipt{StreamIndex: 1, NodeIndex: 1, MessageCount: 1})
	<-tracker.completed
	if m := tracker.buildMeasurement(); m.P99 != 40 || m.PatchTime != 100 || m.DeliveryCount != 5 || m.SampleCount != 2 {
		t.Errorf("final measurement = %+v", m)
	}
	for _, receipt := range []device.Receipt{{StreamIndex: 2}, {NodeIndex: 2}, {MessageCount: 3}} {
		if tracker.recordReceipt(0, receipt) == nil {
			t.Errorf("receipt %+v was accepted", receipt)
		}
	}
}

func TestExitOfTheBrokerEndsTheRun(t *testing.T) {
	system := System{broker.NATS, 1}
	w, _ := loadStreams(t, "peer-saturation", system)
	_, err := Measure(t.Context(), Options{Workload: w, System: system, NodesPerProcess: 1, Directory: t.TempDir(), BrokerExecutable: "false"})
	if err == nil || !strings.Contains(err.Error(), "exit status 1") {
		t.Errorf("error %v, expected the broker's exit status", err)
	}
}
