package sim

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/record"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

const recordedScenario = `duration: 4s
drain: 10s
wan: {latency: 20ms, rate: 200Mbit}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 3, zones: 2, nodes: {gateway: 3, robot: 8}}
traffic:
  - {name: closures, senders: 3, rate: 10, size: 1KiB, priority: safety, scope: site, require: zone, classes: [robot]}
  - {name: notices, senders: 2, origin: remote, rate: 10, size: 1KiB, scope: fleet}
faults:
  - {at: 1s, for: 2s, action: pause, select: {class: robot, count: 3}}
  - {at: 2s, for: 1s, action: power_loss, select: {class: robot, count: 2}}
  - {at: 3s, action: move, select: {class: robot, count: 2}}
`

// splitBySite returns the condensed records that one machine per site would have of a finished simulation.
func splitBySite(t *testing.T, s *simulation, plan *scenario.Plan) (records []*record.Record) {
	t.Helper()
	for site := range s.scenario.Sites {
		part := &record.Record{Header: record.Header{
			Scenario: s.scenario.Source, Seed: s.scenario.Seed, MachineCount: len(s.scenario.Sites), Machine: report.Machine{Index: site},
			Timeline: checker.Timeline{Voters: s.voters, End: s.records.End}, Counters: map[int]emulator.Counters{},
		}}
		if site == 0 {
			part.Timeline = s.records.Timeline
		}
		part.Messages = slices.DeleteFunc(slices.Clone(s.records.Messages), func(m *checker.Message) bool {
			return plan.Senders[plan.Publishes[m.Publish].Sender].Site != site
		})
		part.Findings = part.Condense(s.scenario, plan).ListFindings()
		var nodes []int
		for _, n := range s.scenario.ListSiteNodes(site) {
			nodes, part.Counters[n.Index] = append(nodes, n.Index), emulator.Counters{}
		}
		var err error
		part.Logs, err = record.CollectLogs(s.scenario, plan, nodes, func(node int, visit func(checker.Handoff)) error {
			for _, handoff := range s.nodes[node].application.log {
				visit(handoff.Value())
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, part)
	}
	return records
}

func writeRecords(t *testing.T, records []*record.Record) (files []record.Source) {
	t.Helper()
	directory := t.TempDir()
	for index, part := range records {
		var content bytes.Buffer
		path := filepath.Join(directory, fmt.Sprint(index))
		if err := part.Write(&content); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(path, content.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		files = append(files, record.File(path))
	}
	return files
}

func simulateRecordedScenario(t *testing.T) (*simulation, *scenario.Plan, *report.Report) {
	t.Helper()
	parsed, err := scenario.Parse([]byte(recordedScenario))
	if err != nil {
		t.Fatal(err)
	}
	parsed.Source = []byte(recordedScenario)
	simulation, err := newSimulation(parsed, Options{})
	if err != nil {
		t.Fatal(err)
	}
	plan := parsed.BuildPlan()
	result, err := simulation.executePlan(t.Context(), plan)
	if err != nil {
		t.Fatal(err)
	}
	return simulation, plan, result
}

func TestMergeGivesTheReportOfTheWholeRun(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	simulation, plan, expected := simulateRecordedScenario(t)
	merged, err := record.Merge(writeRecords(t, splitBySite(t, simulation, plan)), 0)
	if err != nil {
		t.Fatal(err)
	}
	if !merged.Passed || merged.Deliveries != expected.Deliveries || merged.Evidence.AuditedDeliveries != expected.Evidence.AuditedDeliveries {
		t.Errorf("%d deliveries and evidence %+v, expected %d and %+v; violations %q",
			merged.Deliveries, merged.Evidence, expected.Deliveries, expected.Evidence, merged.ViolationDetails)
	}
	if difference := cmp.Diff(expected.Traffic, merged.Traffic); difference != "" {
		t.Error(difference)
	}
	for index, site := range simulation.scenario.Sites {
		expectedSite := expected.Sites[site.Name]
		expectedSite.Machines = []int{index}
		if difference := cmp.Diff(expectedSite, merged.Sites[site.Name]); difference != "" || expectedSite.BroadcastP50 == 0 {
			t.Errorf("site %s has a broadcast p50 of %v ms, and differs by %s", site.Name, expectedSite.BroadcastP50, difference)
		}
	}
}

func TestCondensingKeepsEveryLatency(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(8) {
		generator := newGenerator(seed)
		simulation, err := newSimulation(generator.scenario, Options{})
		if err != nil {
			t.Fatal(err)
		}
		plan := generator.scenario.BuildPlan()
		plan.Faults = generator.drawFaults(simulation.voters)
		if _, err := simulation.executePlan(t.Context(), plan); err != nil {
			t.Fatal(err)
		}
		records := simulation.records
		expected := checker.CheckRecords(generator.scenario, plan, records)
		condenser := checker.NewCondenser(generator.scenario, plan, simulation.voters)
		for index, message := range records.Messages {
			records.Messages[index] = condenser.Condense(message)
		}
		actual := checker.CheckRecords(generator.scenario, plan, records)
		// Several devices can be last.
		compareDelays := cmp.Comparer(func(a, b checker.Delay) bool { return a.Duration == b.Duration })
		if difference := cmp.Diff(expected.ListSamples(), actual.ListSamples(), compareDelays); difference != "" {
			t.Errorf("seed %d: %s", seed, difference)
		}
		if details := append(actual.Violations.ListDetails(), condenser.GetViolations().ListDetails()...); len(details) > 0 {
			t.Errorf("seed %d: %q", seed, details)
		}
	}
}

func TestMergeFindsAlteredRecords(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	simulation, plan, _ := simulateRecordedScenario(t)
	for expected, alter := range map[string]func(last *record.Record){
		string(checker.RuleNotHandedOff): func(r *record.Record) { r.Logs.Nodes[0].Runs[len(r.Logs.Nodes[0].Runs)-1].Length-- },
		string(checker.RuleWrongBytes):   func(r *record.Record) { r.Logs.Lines[0].Payload++ },
		string(checker.RuleRepeatedHandoff): func(r *record.Record) {
			r.Logs.Nodes[0].Runs = append(r.Logs.Nodes[0].Runs, record.Run{Skip: -1, Length: 1})
		},
		string(checker.RuleWrongSequence): func(r *record.Record) { r.Messages[0].Sequence++ },
		"log of s02-gateway-0000 is in 0": func(r *record.Record) { r.Logs.Nodes = r.Logs.Nodes[1:] },
		"is in 0 records, expected 1":     func(r *record.Record) { r.Messages = r.Messages[1:] },
		"are of different runs":           func(r *record.Record) { r.Seed++ },
		"two records are of machine 0":    func(r *record.Record) { r.Machine.Index = 0 },
	} {
		files := writeRecords(t, splitBySite(t, simulation, plan))
		last, err := files[2].ReadRecord()
		if err != nil {
			t.Fatal(err)
		}
		alter(last)
		result, err := record.Merge([]record.Source{files[0], files[1], last}, 0)
		outcome := fmt.Sprint(err)
		if err == nil {
			outcome = strings.Join(result.ViolationDetails, "\n")
		}
		if !strings.Contains(outcome, expected) {
			t.Errorf("the merge gave %q, expected %q", outcome, expected)
		}
	}
}

func TestMergeRejectsMissingAndDamagedFiles(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	simulation, plan, _ := simulateRecordedScenario(t)
	files := writeRecords(t, splitBySite(t, simulation, plan))
	if _, err := record.Merge(files[:2], 0); err == nil || !strings.Contains(err.Error(), "machines [2] are missing") {
		t.Errorf("error is %v, expected one that names machine 2", err)
	}
	path := fmt.Sprint(files[1])
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	flipped := slices.Clone(content)
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{flipped, content[:len(content)-1], nil} {
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := record.Merge(files, 0); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("error is %v, expected one that names %s", err, path)
		}
	}
}
