package main

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	// maxHealthyDelay is the 2 s of P5, plus the latency without faults.
	maxHealthyDelay = 2*time.Second + 100*time.Millisecond
	// recoveryTime is how long a node still counts as failed after its fault.
	recoveryTime = 5 * time.Second
)

// checkHandoffs checks what each application got, and that sequences follow the issued order.
func (v *verifier) checkHandoffs() {
	sequenceByKey, keyByMessage := map[string]uint64{}, map[messageKey]string{}
	bindKey := func(key string, message messageKey) {
		sequenceByKey[key], keyByMessage[message] = cmp.Or(sequenceByKey[key], message.sequence), cmp.Or(keyByMessage[message], key)
		v.expectRule("idempotent_key", sequenceByKey[key] == message.sequence, "%s has sequences %d and %d", key, sequenceByKey[key], message.sequence)
		v.expectRule("accepted_saved", keyByMessage[message] == key, "%v has keys %s and %s", message, keyByMessage[message], key)
	}
	for _, p := range v.publishes {
		if p.ID != "" {
			bindKey(p.Key, messageKey{p.Sender, p.Sequence})
		}
	}
	for _, handoffs := range v.handoffsByStream {
		previous := &handoff{}
		for _, h := range handoffs {
			v.expectRule("once_in_order", cmp.Or(h.GapStart, h.Sequence) > previous.Sequence || v.mayWidenGap(h, previous), "after sequence %d: %+v", previous.Sequence, h)
			previous = h
			if h.GapStart != 0 {
				v.coverage["gap notice"]++
				continue
			}
			v.coverage["handoff to a "+findMember(h.Device).class]++
			if h.IsSkipped {
				v.coverage["skipped message"]++
			}
			p := v.publishByKey[h.Key]
			v.expectRule("payload_intact", p != nil && p.Checksum == h.Checksum && p.Sender == h.Sender, "%+v", h)
			if p != nil {
				bindKey(h.Key, messageKey{h.Sender, h.Sequence})
				v.expectRule("only_targets", v.mayBeTarget(p, h.Device), "%+v", h)
			}
		}
	}
	latestBySender := map[string]uint64{}
	for _, p := range slices.SortedFunc(slices.Values(v.publishes), func(a, b *publish) int { return a.IssueIndex - b.IssueIndex }) {
		sequence := sequenceByKey[p.Key]
		if p.RejectionCode != 0 {
			v.expectRule("rejected_absent", sequence == 0, "%+v was delivered with sequence %d", p, sequence)
		}
		if p.IssueIndex != 0 && sequence != 0 {
			v.expectRule("issued_order", sequence > latestBySender[p.Sender], "%s has sequence %d after %d", p.Key, sequence, latestBySender[p.Sender])
			latestBySender[p.Sender] = sequence
		}
	}
}

// mayWidenGap reports whether gap may start before the previous entry, as P4 permits once history has ended. Only
// a node that has lost its disk needs that, and only across a cold start, which it cannot tell from a loss of history.
func (v *verifier) mayWidenGap(gap, previous *handoff) bool {
	absence := interval{previous.Time, gap.Time}
	return gap.Sequence > previous.Sequence && absence.End-absence.Start > historyBySite[getSite(gap.Sender)] && v.hasLostDisk(gap.Device, absence) &&
		slices.ContainsFunc(v.faults, func(f *fault) bool { return f.Action == actionPowerLoss && len(f.Machines) > 1 && f.overlaps(absence) })
}

func (v *verifier) mayBeTarget(p *publish, device string) bool {
	if p.Targets != nil {
		return slices.Contains(p.Targets, device)
	}
	return !slices.ContainsFunc(v.observationsByID[p.ID], func(o *observation) bool {
		_, isListed := o.Peers[device]
		return o.IsFinal && o.HasAllPeers && !isListed
	})
}

// findHandoff returns the message p or the gap notice that covers it, and whether the stream has reached p.
func (v *verifier) findHandoff(p *publish, device string, generation int) (entry *handoff, isReached bool) {
	handoffs := v.handoffsByStream[streamKey{device, p.Sender, generation}]
	index, _ := slices.BinarySearchFunc(handoffs, p.Sequence, func(h *handoff, sequence uint64) int { return cmp.Compare(h.Sequence, sequence) })
	if index == len(handoffs) {
		return nil, false
	}
	if cmp.Or(handoffs[index].GapStart, handoffs[index].Sequence) > p.Sequence {
		return nil, true
	}
	return handoffs[index], true
}

// checkDelivery checks one target of an accepted message. first is its first state other than pending, or nil.
func (v *verifier) checkDelivery(p *publish, device string, first *observation) {
	if first != nil && first.Peers[device].State == client.StateRefused {
		v.checkRefusal(p, device, first)
	}
	hasRead := false
	for generation := 0; findMember(device).class != "" && generation <= v.generationByDevice[device]; generation++ {
		entry, isReached := v.findHandoff(p, device, generation)
		v.expectRule("no_omission", entry != nil || !isReached && generation < v.generationByDevice[device],
			"%s (retention %s) is missing on %s in generation %d", p.ID, p.Retention, device, generation)
		if entry != nil && entry.GapStart != 0 {
			isUnusable := p.MinFormat == 2 && findMember(device).class == "robot"
			v.expectRule("justified_gap", isUnusable || entry.Time+v.clockSkew >= p.Start+p.Retention, "%s is retained, but in the gap %+v", p.ID, entry)
		} else if entry != nil && !hasRead {
			hasRead = true
			v.checkIsolation(p, device, entry.Time)
		}
	}
	if !hasRead {
		v.checkIsolation(p, device, maxTimestamp)
	}
	if first != nil && first.Peers[device].State == client.StateDelivered {
		v.checkReceipt(p, device, first.End, hasRead)
	}
}

func (v *verifier) checkReceipt(p *publish, device string, receiptTime timestamp, hasRead bool) {
	v.expectRule("receipt_readable", hasRead || v.hasLostDisk(device, interval{p.Start, maxTimestamp}), "%s confirmed %s, but its application never got it", device, p.ID)
	for _, probe := range v.probesByDevice[device] {
		if receiptTime+v.clockSkew < probe.End && p.Sequence > probe.Committed[p.Sender] && !v.hasLostDisk(device, interval{p.Start, probe.End}) {
			_, isStored := slices.BinarySearch(probe.Stored[p.Sender], p.Sequence)
			v.expectRule("receipt_on_disk", isStored, "%s confirmed %s at %d, but lacks it at %d", device, p.ID, receiptTime, probe.End)
		}
	}
}

// checkApplied expects that the application of device had handled p at reportTime. A scanner's files are recorded later.
func (v *verifier) checkApplied(p *publish, device string, reportTime timestamp) {
	isHandled := false
	for generation := 0; generation <= v.generationByDevice[device]; generation++ {
		if entry, _ := v.findHandoff(p, device, generation); entry != nil && entry.getStatement() == statementHandled {
			isHandled = isHandled || entry.Time <= reportTime+v.clockSkew || findMember(device).class == "scanner"
		}
	}
	v.expectRule("applied_stated", isHandled, "%s is applied on %s at %d, but its application has not handled it", p.ID, device, reportTime)
}

// checkIsolation bounds the delay of a sender with only safety messages, if device is healthy and at most one machine has failed.
func (v *verifier) checkIsolation(p *publish, device string, handoffTime timestamp) {
	if !strings.HasSuffix(p.Sender, "/alarm") {
		return
	}
	failedMachines := map[int]bool{}
	for _, f := range v.faults {
		if !f.overlaps(interval{p.Start - recoveryTime, p.Start + maxHealthyDelay}) {
			continue
		}
		if f.Node == device || slices.Contains(f.Machines, findMember(device).machine) {
			return
		}
		if node := findMember(f.Node); node.class == "gateway" {
			failedMachines[node.machine] = true
		}
		for _, machine := range f.Machines {
			failedMachines[machine] = true
		}
	}
	if delay := handoffTime - p.Start; len(failedMachines) <= 1 {
		v.coverage["largest healthy delay in ms"] = max(v.coverage["largest healthy delay in ms"], int(delay.Milliseconds()))
		v.expectRule("isolation", delay <= maxHealthyDelay+v.clockSkew, "%s, sent at %d and accepted after %s, reached %s after %s", p.ID, p.Start, p.End-p.Start, device, delay)
	}
}
