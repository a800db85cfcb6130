package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// rule is one testable consequence of a promise. README.md defines each.
type rule string

var rules = []rule{
	"receipt_on_disk", "receipt_readable", "payload_intact", "applied_stated",
	"frozen_targets", "zone_targets", "resend_targets", "final_states", "outcome", "refusal_reason", "no_early_expiry", "settled", "transfer",
	"once_in_order", "issued_order", "no_omission", "justified_gap", "only_targets",
	"isolation", "safety_admitted", "rejected_absent", "recovery", "no_exit",
	"accepted_saved", "idempotent_key",
	"clear_closed", "clear_confirmed", "clear_positions", "stop_guarantee", "zone_state", "stale_release",
}

const maxExampleCount = 8

type messageKey struct {
	sender   string
	sequence uint64
}

// streamKey identifies the entries of one sender that one generation of an application got.
type streamKey struct {
	device, sender string
	generation     int
}

// verifier has the indexed record, and the results. Lists keep the order of the record.
type verifier struct {
	clockSkew          time.Duration
	publishes          []*publish
	publishByKey       map[string]*publish
	observationsByID   map[string][]*observation
	handoffsByStream   map[streamKey][]*handoff
	probesByDevice     map[string][]*diskProbe
	answersByDevice    map[string][]*zoneAnswer
	positionsBySite    map[string][]*positions
	generationByDevice map[string]int
	closures           []*closure
	faults             []*fault

	caseCounts map[rule]int
	violations map[rule][]string
	// coverage counts the situations that the run has exercised.
	coverage map[string]int
}

func verifyRecord(events []event, clockSkew time.Duration) *verifier {
	v := &verifier{clockSkew: clockSkew, publishByKey: map[string]*publish{}, observationsByID: map[string][]*observation{},
		handoffsByStream: map[streamKey][]*handoff{}, probesByDevice: map[string][]*diskProbe{}, answersByDevice: map[string][]*zoneAnswer{},
		positionsBySite: map[string][]*positions{}, generationByDevice: map[string]int{},
		caseCounts: map[rule]int{}, violations: map[rule][]string{}, coverage: map[string]int{}}
	for _, e := range events {
		v.indexEvent(e)
	}
	v.checkHandoffs()
	for _, e := range events {
		switch {
		case e.Publish != nil:
			v.checkPublish(e.Publish)
		case e.Replay != nil:
			v.checkReplay(e.Replay)
		case e.Clearance != nil:
			v.checkClearance(e.Clearance)
		case e.ZoneAnswer != nil:
			v.checkZoneAnswer(e.ZoneAnswer)
		case e.Closure != nil && e.Closure.StaleReleaseCode != 0:
			v.expectRule("stale_release", e.Closure.StaleReleaseCode == 412, "%+v", e.Closure)
		case e.Transfer != nil:
			v.expectRule("transfer", slices.Equal(e.Transfer.ActiveSites, []string{e.Transfer.Destination}), "%+v", e.Transfer)
		case e.Fault != nil:
			v.expectRule("no_exit", e.Fault.Action != actionExit, "%+v", e.Fault)
		}
	}
	return v
}

func (v *verifier) indexEvent(e event) {
	switch {
	case e.Publish != nil:
		v.publishes, v.publishByKey[e.Publish.Key] = append(v.publishes, e.Publish), e.Publish
	case e.Observation != nil:
		v.observationsByID[e.Observation.ID] = append(v.observationsByID[e.Observation.ID], e.Observation)
	case e.Handoff != nil:
		key := streamKey{e.Handoff.Device, e.Handoff.Sender, e.Handoff.Generation}
		v.handoffsByStream[key] = append(v.handoffsByStream[key], e.Handoff)
	case e.DiskProbe != nil:
		v.probesByDevice[e.DiskProbe.Device] = append(v.probesByDevice[e.DiskProbe.Device], e.DiskProbe)
	case e.ZoneAnswer != nil:
		v.answersByDevice[e.ZoneAnswer.Device] = append(v.answersByDevice[e.ZoneAnswer.Device], e.ZoneAnswer)
	case e.Positions != nil:
		v.positionsBySite[e.Positions.Site] = append(v.positionsBySite[e.Positions.Site], e.Positions)
	case e.Closure != nil:
		v.closures = append(v.closures, e.Closure)
	case e.Fault != nil:
		v.faults = append(v.faults, e.Fault)
		v.coverage[fmt.Sprintf("fault %s %s", e.Fault.Action, findMember(e.Fault.Node).class)]++
		if e.Fault.Action == actionReset {
			v.generationByDevice[e.Fault.Node]++
		}
	}
}

func (v *verifier) expectRule(name rule, holds bool, format string, arguments ...any) {
	v.caseCounts[name]++
	if !holds {
		v.violations[name] = append(v.violations[name], fmt.Sprintf(format, arguments...))
	}
}

// hasLostDisk reports whether device was wiped or restored in period.
func (v *verifier) hasLostDisk(device string, period interval) bool {
	return slices.ContainsFunc(v.faults, func(f *fault) bool { return f.Node == device && f.Action.losesDisk() && f.overlaps(period) })
}

// printReport reports whether every rule has cases and no violation.
func (v *verifier) printReport(output io.Writer) bool {
	for _, situation := range slices.Sorted(maps.Keys(v.coverage)) {
		fmt.Fprintf(output, "%-36s %8d\n", situation, v.coverage[situation])
	}
	for _, name := range rules {
		violations := v.violations[name]
		fmt.Fprintf(output, "%-18s %9d cases %7d violations\n", name, v.caseCounts[name], len(violations))
		for _, example := range violations[:min(len(violations), maxExampleCount)] {
			fmt.Fprintln(output, "   ", example)
		}
	}
	return len(v.violations) == 0 && len(v.caseCounts) == len(rules)
}
