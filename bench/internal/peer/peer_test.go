package peer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/bench/internal/result"
	"github.com/kernwick/kernwick/bench/internal/workload"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

func loadStreams(t *testing.T, name string, system System) (*workload.Workload, []*stream) {
	t.Helper()
	w, err := workload.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	streams, err := planStreams(w.Scenario, w.Scenario.BuildPlan(), system.chooseSettings(w))
	if err != nil {
		t.Fatal(err)
	}
	return w, streams
}

func findNode(w *workload.Workload, className string) *scenario.Node {
	return &w.Scenario.Nodes[slices.IndexFunc(w.Scenario.Nodes, func(node scenario.Node) bool { return node.Class.Name == className })]
}

func TestBatchIsDueWithItsLastBroadcast(t *testing.T) {
	system := System{broker.Mosquitto, BatchSize}
	w, streams := loadStreams(t, "peer-saturation", system)
	s := streams[0]
	if len(s.publishes) != 2250 || len(s.publications) != 188 {
		t.Fatalf("%d samples in %d publications, expected 2250 in 188", len(s.publishes), len(s.publications))
	}
	first, last := s.publications[0], s.publications[187]
	if first.at != s.publishes[11].At || len(first.payload) != 12<<10 || last.at != s.publishes[2249].At || len(last.payload) != 6<<10 {
		t.Errorf("the first batch has %d bytes at %v, and the last %d at %v", len(first.payload), first.at, len(last.payload), last.at)
	}
	actual := planInboxes(streams, findNode(w, "robot"), system.chooseSettings(w))[0]
	if actual.Streams[0].MaxInflightMessages != 5 || actual.CommitInterval != 0 {
		t.Errorf("subscription = %+v, expected 5 messages in flight and no commit interval", actual)
	}
}

func TestPatchesArePacedAndReachOnlyRobots(t *testing.T) {
	system := System{broker.NATS, 1}
	w, streams := loadStreams(t, "peer-patch", system)
	chunks := streams[1].publications
	if len(chunks) != 256 || chunks[127].at != 127*65536*time.Microsecond || chunks[128].at != 10*time.Second {
		t.Errorf("found %d chunks, expected two patches of 128 at 4 Mbit/s, 10 s apart", len(chunks))
	}
	tuning := system.chooseSettings(w)
	robot, scanner := planInboxes(streams, findNode(w, "robot"), tuning), planInboxes(streams, findNode(w, "scanner"), tuning)
	if len(scanner) != 1 || len(robot) != 2 || robot[0].Streams[0].MaxInflightMessages != 60 || robot[1].Streams[0].MaxInflightMessages != 2 {
		t.Errorf("subscriptions: robot %+v, scanner %+v", robot, scanner)
	}
}

func TestSiteScheduleKeepsTopicOrderAndDelaysNoRequiredZone(t *testing.T) {
	system := System{broker.NATS, 1}
	w, streams := loadStreams(t, "site", system)
	tuning := system.chooseSettings(w)
	for _, s := range streams {
		for position, publish := range s.publishes {
			at := s.publications[position*int(s.RecordsPerMessage)].at
			if at < publish.At || s.Priority == message.Safety && publish.Zone == s.zone && at != publish.At {
				t.Fatalf("%+v is sent to zone %d at %v", publish, s.zone, at)
			}
		}
	}
	sequences := map[string]uint32{}
	for _, priority := range priorities {
		for _, next := range schedulePublications(streams, priority, tuning) {
			sequences[next.topic]++
			if actual := binary.BigEndian.Uint32(next.payload[4:]); actual != sequences[next.topic] {
				t.Fatalf("topic %s has sequence %d at %v, expected %d", next.topic, actual, next.at, sequences[next.topic])
			}
		}
	}
	for className, expected := range map[string]string{"robot": "[[safety] [safety] [normal] [bulk]]", "scanner": "[[normal]]"} {
		if actual := fmt.Sprint(planConnections(streams, findNode(w, className), tuning)); actual != expected {
			t.Errorf("a %s has connections %s, expected %s", className, actual, expected)
		}
	}
}

// The workload has 40 closures, 50 ms apart, to nodes 1 to 5, and a patch at time zero to nodes 3 to 5.
func TestTrackerMeasuresToTheLastHealthyReceipt(t *testing.T) {
	w, streams := loadStreams(t, "../bench/testdata/smoke-patch", System{broker.NATS, 1})
	tracker := newTracker(streams, w.Scenario.Nodes)
	record := func(milliseconds uint32, receipt device.Receipt) {
		if err := tracker.recordReceipt(time.Duration(milliseconds)*time.Millisecond, receipt); err != nil {
			t.Fatal(err)
		}
	}
	measure := func(faults ...checker.Fault) result.Measurement {
		return result.ExtractLatencies(tracker.buildReport(w.Scenario, w.Scenario.BuildPlan(), faults, time.Minute), w)
	}
	for index := range uint32(40) {
		for node := uint32(1); node <= 4; node++ {
			record(50*index+10*node, device.Receipt{NodeIndex: node, MessageCount: index + 1})
			record(50*index+45, device.Receipt{NodeIndex: node, MessageCount: index + 1})
		}
	}
	record(90, device.Receipt{StreamIndex: 1, NodeIndex: 3, MessageCount: 1})
	record(100, device.Receipt{StreamIndex: 1, NodeIndex: 4, MessageCount: 1})
	if m := measure(); m.P50 != report.Infinite || m.PatchTime != report.Infinite || m.PendingCount != 41 {
		t.Errorf("measurement with pending deliveries = %+v", m)
	}
	record(2000, device.Receipt{NodeIndex: 5, MessageCount: 40})
	record(3000, device.Receipt{StreamIndex: 1, NodeIndex: 5, MessageCount: 1})
	<-tracker.completed
	if m := measure(); m.P50 != 1000 || m.P99 != 2000 || m.PatchTime != 3000 || m.DeliveryCount != 203 || m.SampleCount != 40 {
		t.Errorf("final measurement = %+v", m)
	}
	pause := checker.Fault{Interval: checker.Interval{Start: -time.Minute, End: time.Second}, Action: scenario.ActionPause, Nodes: []int{5}}
	if m := measure(pause); m.P99 != 40 || m.PatchTime != 100 {
		t.Errorf("measurement with a paused node = %+v", m)
	}
	pause.End = -3 * time.Second
	if m := measure(pause); m.P99 != 2000 || m.SteadyP99 != 40 {
		t.Errorf("measurement with a recently paused node = %+v", m)
	}
	for _, receipt := range []device.Receipt{{StreamIndex: 2}, {StreamIndex: 1, NodeIndex: 2}, {NodeIndex: 1, MessageCount: 41}} {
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
