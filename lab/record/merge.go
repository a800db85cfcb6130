package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Merge checks the records of all machines of one run, and returns its report.
// clockTolerance is the largest difference between the clocks of two machines.
func Merge(sources []Source, clockTolerance time.Duration) (*report.Report, error) {
	headers, err := readHeaders(sources)
	if err != nil {
		return nil, err
	}
	s, err := scenario.Parse(headers[0].Scenario)
	if err != nil {
		return nil, fmt.Errorf("the records' scenario: %w", err)
	}
	s.Seed = headers[0].Seed
	if len(headers) == 1 {
		clockTolerance = 0
	}
	return checkRecords(s, headers, sources, clockTolerance)
}

// Check returns the report of a run of s on one machine.
func (r *Record) Check(s *scenario.Scenario) (*report.Report, error) {
	return checkRecords(s, []*Header{&r.Header}, []Source{r}, 0)
}

// readHeaders returns the header of each machine, in order.
func readHeaders(sources []Source) ([]*Header, error) {
	var headers []*Header
	var first *Header
	for _, source := range sources {
		header, err := source.ReadHeader()
		if err != nil {
			return nil, err
		}
		if first == nil {
			first, headers = header, make([]*Header, header.MachineCount)
		}
		if !header.StartedAt.Equal(first.StartedAt) || header.Seed != first.Seed ||
			header.MachineCount != first.MachineCount || !bytes.Equal(header.Scenario, first.Scenario) {
			return nil, fmt.Errorf("the record of machine %d (started %v) and that of machine %d (started %v) are of different runs or scenarios",
				first.Machine.Index, first.StartedAt, header.Machine.Index, header.StartedAt)
		}
		if headers[header.Machine.Index] != nil {
			return nil, fmt.Errorf("two records are of machine %d", header.Machine.Index)
		}
		headers[header.Machine.Index] = header
	}
	var missing []int
	for index, header := range headers {
		if header == nil {
			missing = append(missing, index)
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("the run had %d machines, and the records of machines %v are missing", len(headers), missing)
	}
	return headers, nil
}

func checkRecords(s *scenario.Scenario, headers []*Header, sources []Source, clockTolerance time.Duration) (*report.Report, error) {
	run := &report.Run{
		Scenario: s, Plan: s.BuildPlan(), Timeline: &checker.Timeline{}, Counters: make([]emulator.Counters, len(s.Nodes)),
		MaxRSSBytes: map[string]uint64{}, MaxPrivateBytes: map[string]uint64{}, SiteMachines: map[int][]int{},
		MachineCount: len(headers), NodesPerProcess: headers[0].NodesPerProcess, Disk: report.DiskReal,
	}
	for _, header := range headers {
		header.addTo(run)
	}
	run.Checker = checker.New(s, run.Plan, run.Timeline.Widen(clockTolerance))
	var zones checker.ZoneLog
	for _, header := range headers {
		run.Checker.Violations.AddFindings(header.Findings)
		zones.Merge(&header.Zones, clockTolerance)
	}
	run.Checker.CheckZones(&zones)
	run.Checker.CheckClearanceDelays(&zones)
	logs, err := checkMessages(run, sources)
	if err != nil {
		return nil, err
	}
	if err := checkLogs(run, logs); err != nil {
		return nil, err
	}
	return report.Build(run), nil
}

func (h *Header) addTo(run *report.Run) {
	run.Timeline.Merge(&h.Timeline)
	run.Machines = append(run.Machines, h.Machine)
	run.Resources = append(run.Resources, h.Resources...)
	run.ProcessCount += h.Machine.ProcessCount
	run.CPU, run.EmulatorCPU, run.MachineCPU = run.CPU+h.CPU, run.EmulatorCPU+h.EmulatorCPU, run.MachineCPU+h.MachineCPU
	for class := range h.MaxRSSBytes {
		run.MaxRSSBytes[class] = max(run.MaxRSSBytes[class], h.MaxRSSBytes[class])
		run.MaxPrivateBytes[class] = max(run.MaxPrivateBytes[class], h.MaxPrivateBytes[class])
	}
	for node, counters := range h.Counters {
		run.Counters[node] = counters
		if site := run.Scenario.Nodes[node].SiteIndex; !slices.Contains(run.SiteMachines[site], h.Machine.Index) {
			run.SiteMachines[site] = append(run.SiteMachines[site], h.Machine.Index)
		}
	}
	for _, text := range h.Errors {
		if h.MachineCount > 1 {
			text = fmt.Sprintf("machine %d: %s", h.Machine.Index, text)
		}
		run.Err = errors.Join(run.Err, errors.New(text))
	}
}

// checkMessages checks each publish of the plan, and returns the logs of the records.
func checkMessages(run *report.Run, sources []Source) (logs []Logs, err error) {
	recordCounts := make([]int, len(run.Plan.Publishes))
	for _, source := range sources {
		record, err := source.ReadRecord()
		if err != nil {
			return nil, err
		}
		for _, message := range record.Messages {
			if message.Publish >= len(recordCounts) {
				return nil, fmt.Errorf("machine %d recorded publish %d, but the plan has %d", record.Machine.Index, message.Publish, len(recordCounts))
			}
			recordCounts[message.Publish]++
			run.Checker.CheckMessage(message)
		}
		logs = append(logs, record.Logs)
	}
	if index := findMiscounted(recordCounts); index >= 0 {
		return nil, fmt.Errorf("publish %d is in %d records, expected 1", index, recordCounts[index])
	}
	run.Checker.FinishMessages()
	return logs, nil
}

func checkLogs(run *report.Run, machineLogs []Logs) error {
	logCounts, digests := make([]int, len(run.Scenario.Nodes)), computeDigests(run.Scenario, run.Plan)
	for _, logs := range machineLogs {
		for _, log := range logs.Nodes {
			logCounts[log.Node]++
		}
		logs.checkDevices(run.Checker, digests)
	}
	if node := findMiscounted(logCounts); node >= 0 {
		return fmt.Errorf("the application log of %s is in %d records, expected 1", run.Scenario.Nodes[node].Name, logCounts[node])
	}
	return nil
}

// findMiscounted returns the first index whose count is not 1, or -1.
func findMiscounted(counts []int) int {
	return slices.IndexFunc(counts, func(count int) bool { return count != 1 })
}
