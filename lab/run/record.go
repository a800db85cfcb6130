package run

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kernwick/kernwick/lab/application"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/record"
	"github.com/kernwick/kernwick/lab/report"
)

// buildRecord needs a stopped cluster.
func (e *execution) buildRecord() *record.Record {
	usage, start, drained := e.cluster.GetUsage(), &e.startUsage, &e.drainedUsage
	recorded := &record.Record{Messages: e.records.Messages, Header: record.Header{
		Scenario: e.scenario.Source, Seed: e.scenario.Seed, StartedAt: e.agreedStart, Timeline: e.records.Timeline,
		MachineCount: e.options.Machines.GetCount(), NodesPerProcess: max(1, e.options.NodesPerProcess),
		CPU: drained.CPU - start.CPU, EmulatorCPU: drained.EmulatorCPU - start.EmulatorCPU,
		Resources:   e.resources,
		MaxRSSBytes: usage.MaxRSSBytes, MaxPrivateBytes: usage.MaxPrivateBytes, Counters: map[int]emulator.Counters{},
	}}
	var nodes []int
	for node, counters := range usage.Counters {
		if e.share.HasNode(node) {
			nodes, recorded.Counters[node] = append(nodes, node), counters
		}
	}
	var logErr error
	recorded.Logs, logErr = record.CollectLogs(e.scenario, e.plan, nodes, e.readLog)
	e.errs = append(e.errs, logErr, e.readZoneViews(nodes))
	recorded.Zones = e.records.Zones

	faultLag := measureFaultLag(e.records.Faults)
	recorded.Machine = describeLoad(e.readings, recorded.CPU)
	recorded.MachineCPU = time.Duration(recorded.Machine.BusyCPU * float64(time.Second))
	machine := &recorded.Machine
	machine.Index, machine.NodeCount, machine.ProcessCount = e.options.Machines.Index, len(nodes), e.cluster.ProcessCount()
	machine.StartSeconds = roundSeconds(e.startTime)
	gatewayCPU := drained.GatewayCPU - start.GatewayCPU
	machine.GatewayCPU, machine.DeviceCPU, machine.EmulatorCPU = roundSeconds(gatewayCPU), roundSeconds(recorded.CPU-gatewayCPU), roundSeconds(recorded.EmulatorCPU)
	machine.MaxTimerLag, machine.MaxFaultLag = report.ToMilliseconds(e.maxTimerLag), report.ToMilliseconds(faultLag)
	machine.MaxSyncTime, machine.Stalls = report.ToMilliseconds(e.maxSyncTime), e.stalls.listStalls()

	violations := &checker.Violations{}
	if recorded.MachineCount > 1 {
		violations = recorded.Condense(e.scenario, e.plan)
		if faultLag > checker.MaxFaultLag {
			e.errs = append(e.errs, fmt.Errorf("a fault was %v late, and latencies are true only up to %v", faultLag, checker.MaxFaultLag))
		}
	}
	for _, detail := range e.cluster.ListViolations() {
		violations.Add(checker.RuleLimitExceeded, "%s", detail)
	}
	for _, detail := range e.cluster.ListCrashes() {
		violations.Add(checker.RuleCrash, "%s", detail)
	}
	recorded.Findings = violations.ListFindings()
	if err := errors.Join(e.errs...); err != nil {
		recorded.Errors = strings.Split(err.Error(), "\n")
	}
	return recorded
}

func (e *execution) readLog(node int, visit func(checker.Handoff)) error {
	return application.ReadLog(e.cluster.Nodes[node].ApplicationLog, func(line *application.Record) error {
		if !isLabSender(line.Sender) {
			visit(load.ConvertRecord(line))
		}
		return nil
	})
}

// readZoneViews adds the zone log of each robot among nodes to the records.
func (e *execution) readZoneViews(nodes []int) error {
	if !e.scenario.ClosesZones() {
		return nil
	}
	origin, views := emulator.ConvertTime(e.loop.startedAt), map[int][]checker.ZoneView{}
	e.records.Zones.Views = views
	for _, node := range nodes {
		if !e.scenario.Nodes[node].IsRobot() {
			continue
		}
		lines, err := application.ReadZoneLog(e.cluster.Directory.GetZoneLogPath(e.cluster.Nodes[node].Name))
		if err != nil {
			return err
		}
		for _, line := range lines {
			views[node] = append(views[node], checker.ZoneView{
				Interval:  checker.Interval{Start: line.AskedAt.Sub(origin), End: line.AnsweredAt.Sub(origin)},
				StartedAt: line.StartedAt.Sub(origin), ValidFor: line.ValidFor, Closed: line.Closed,
			})
		}
	}
	return nil
}

// measureFaultLag returns the longest time by which a fault started or ended later than planned.
func measureFaultLag(faults []checker.Fault) (lag time.Duration) {
	for _, fault := range faults {
		lag = max(lag, fault.Start-fault.Planned.Start)
		if fault.End != checker.Never {
			lag = max(lag, fault.End-fault.Planned.End)
		}
	}
	return lag
}
