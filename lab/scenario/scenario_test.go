package scenario

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const validText = `seed: 1
duration: 100s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, loss: 0.01}
sites:
  - {count: 2, zones: 2, nodes: {gateway: 3, robot: 10}}
traffic:
  - {name: closures, senders: 4, origin: local, rate: 50, size: [1B, 4KiB], payload: json, scope: zone, classes: [robot], skew: 1}
  - {name: bursts, share_senders_with: closures, rate: 1, arrival: burst, burst_size: 5, size: 1KB, scope: fleet, start: 1s, stop: 8s}
faults:
  - {at: 2s, for: 1s, every: 40s, action: pause, select: {class: robot, fraction: 0.25}}
  - {at: 5s, action: move, select: {class: robot, site: 1, count: 3}}
  - {at: 6s, action: kill, select: {hosts_sender: bursts, count: 1}}
  - {at: 7s, action: partition_site, select: {site: 1}}
expect: {violations: 0, closure_p99: 250ms}
`

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	scenario, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func TestShippedScenariosParse(t *testing.T) {
	paths, _ := filepath.Glob("../../scenarios/*.yaml")
	nestedPaths, _ := filepath.Glob("../../scenarios/*/*.yaml")
	if len(paths) == 0 || len(nestedPaths) == 0 {
		t.Fatal("found no scenario files")
	}
	for _, path := range append(paths, nestedPaths...) {
		scenario, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if len(scenario.BuildPlan().Publishes) == 0 {
			t.Errorf("%s has no publishes", path)
		}
		if strings.Contains(path, "scenarios/kestrel") && len(scenario.Nodes) != 38000 {
			t.Errorf("%s has %d nodes, expected 38000", path, len(scenario.Nodes))
		}
	}
}

func TestNodesAreNamedAndDealtToZones(t *testing.T) {
	scenario := mustParse(t, validText)
	node := scenario.Nodes[scenario.IndexNodesByName()["s01-robot-0003"]]
	if node.Site != "s01" || node.Zone != "z01" || node.Class.BytesPerSecond != 1_250_000 || node.Class.IsRelay || node.Class.MTU != 1500 {
		t.Errorf("unexpected node %+v of class %+v", node, node.Class)
	}
}

func TestByteOrderMarkAndCRLFGiveTheSameScenario(t *testing.T) {
	if !reflect.DeepEqual(mustParse(t, "\ufeff"+strings.ReplaceAll(validText, "\n", "\r\n")), mustParse(t, validText)) {
		t.Error("the scenarios differ")
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, test := range []struct {
		valid, invalid string
		line           int
	}{
		{"seed: 1", "sead: 1", 1},
		{"seed: 1", "history: 1s", 1},
		{"seed: 1", "trend: {start: 1s, window: 50s}", 1},
		{"closure_p99: 250ms", "max_growth: 1.2", 16},
		{"duration: 100s", "duration: 100", 2},
		{"duration: 100s", "seed: 2", 2},
		{"rate: 1Gbit", "rate: 1GB", 4},
		{"formats: [1],", "formats: [2],", 5},
		{"loss: 0.01", "loss: NaN", 5},
		{"robot: 10}", "drone: 10}", 7},
		{"gateway: 3,", "gateway: 0,", 7},
		{"[1B, 4KiB]", "[4KiB, 1B]", 9},
		{"skew: 1", "require: zone", 9},
		{"skew: 1", "threshold: 6", 9},
		{"skew: 1", "threshold: 101%", 9},
		{"with: closures", "with: bursts", 10},
		{"burst_size: 5,", "", 10},
		{"stop: 8s", "stop: 1s", 10},
		{"action: pause", "action: throttle", 12},
		{"count: 3}", "count: 11}", 13},
		{"count: 3}", "count: 3, skip_first: 8}", 13},
		{"bursts, count: 1}", "bursts, skip_first: 1}", 14},
		{"sender: bursts", "sender: other", 14},
		{"{site: 1}", "{site: 2}", 15},
		{"closure_p99", "closure_p98", 16},
	} {
		_, err := Parse([]byte(strings.Replace(validText, test.valid, test.invalid, 1)))
		if lineError := (*LineError)(nil); !errors.As(err, &lineError) || lineError.Line != test.line {
			t.Errorf("%q: error is %v, expected one at line %d", test.invalid, err, test.line)
		}
	}
}

func TestPlanDependsOnlyOnTheSeed(t *testing.T) {
	scenario := mustParse(t, validText)
	first := scenario.BuildPlan()
	if !reflect.DeepEqual(first, scenario.BuildPlan()) {
		t.Error("one seed gave two plans")
	}
	scenario.Seed++
	if reflect.DeepEqual(first, scenario.BuildPlan()) {
		t.Error("two seeds gave one plan")
	}
}

func TestPlanFollowsRateSkewAndOrigin(t *testing.T) {
	scenario := mustParse(t, validText)
	plan := scenario.BuildPlan()
	counts, bursts := map[Destination]int{}, map[time.Duration]int{}
	for _, publish := range plan.Publishes {
		if publish.Traffic == 1 {
			bursts[publish.At]++
			continue
		}
		counts[publish.Destination]++
		if plan.Senders[publish.Sender].Site != publish.Site {
			t.Fatalf("publish %+v has a sender of another site", publish)
		}
		if payload := scenario.BuildPayload(&publish); len(payload) != int(publish.Size) || !json.Valid(payload) {
			t.Fatalf("payload of size %d is %q", publish.Size, payload)
		}
	}
	// Zipf weights 1, 1/2, 1/3 and 1/4 over 5,000 publishes.
	for destination, expected := range map[Destination]int{{0, 0}: 2400, {0, 1}: 1200, {1, 0}: 800, {1, 1}: 600} {
		if actual := counts[destination]; actual < expected*85/100 || actual > expected*115/100 {
			t.Errorf("%+v has %d publishes, expected about %d", destination, actual, expected)
		}
	}
	if expected := map[time.Duration]int{time.Second: 5, 6 * time.Second: 5}; !reflect.DeepEqual(bursts, expected) || len(plan.Senders) != 4 {
		t.Errorf("bursts are %v from %d senders, expected %v from 4", bursts, len(plan.Senders), expected)
	}
}

func TestPlanExpandsFaults(t *testing.T) {
	scenario := mustParse(t, validText)
	faults := scenario.BuildPlan().Faults
	if len(faults) != 6 || faults[5].At != 82*time.Second || len(faults[0].Nodes) != 5 || reflect.DeepEqual(faults[0].Nodes, faults[4].Nodes) {
		t.Fatalf("unexpected faults %+v", faults)
	}
	for position, index := range faults[1].Nodes {
		if node := scenario.Nodes[index]; node.Site != "s01" || node.ZoneIndex == faults[1].Zones[position] {
			t.Errorf("%s moves from zone %d to %d", node.Name, node.ZoneIndex, faults[1].Zones[position])
		}
	}
	if len(faults[2].LeaderSites) != 1 || !reflect.DeepEqual(faults[3].Sites, []int{1}) {
		t.Errorf("unexpected faults %+v", faults[2:4])
	}
}

func TestPercentagesRoundUp(t *testing.T) {
	for text, expected := range map[string]int{"all": 20, "95%": 19, "95.1%": 20, "0.01%": 1, "7": 7} {
		threshold, err := parseThreshold(text)
		if err != nil || threshold.ComputeCount(20) != expected || threshold.String() != text {
			t.Errorf("%s: %v of 20 is %d (%v), expected %d", text, threshold, threshold.ComputeCount(20), err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validText))
	if data, err := os.ReadFile("../../scenarios/faults.yaml"); err == nil {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if scenario, err := Parse(data); err == nil && len(scenario.Nodes) == 0 {
			t.Error("accepted a scenario without nodes")
		}
	})
}
