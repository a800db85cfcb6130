package record

import (
	"cmp"
	"fmt"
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

// serial orders the messages of one sender.
type serial struct{ epoch, sequence uint64 }

func (s serial) compare(other serial) int {
	return cmp.Or(cmp.Compare(s.epoch, other.epoch), cmp.Compare(s.sequence, other.sequence))
}

// getSerial disregards the epoch in a run without a recovery, since only that lets a sender reuse a sequence.
func (v *Verifier) getSerial(epochText string, sequence uint64) serial {
	if len(v.periodsByKind[PeriodRecovery]) == 0 {
		return serial{sequence: sequence}
	}
	return serial{mustParseUint(epochText, 36), sequence}
}

func (v *Verifier) parseSerial(id string) serial {
	_, epochText, sequence := ParseID(id)
	return v.getSerial(epochText, sequence)
}

type messageKey struct {
	sender string
	serial
}

func isUnrecordedSender(sender string) bool { return strings.Contains(sender, "/"+UnrecordedStream) }

// isLedgerSender reports whether the ledger itself publishes as sender.
func isLedgerSender(sender string) bool { return strings.Contains(sender, "/kernwick.") }

// checkHandoffs checks what each application got, and that sequences follow the issued order.
func (v *Verifier) checkHandoffs() {
	serialByKey, contentByMessage := map[string]serial{}, map[messageKey]string{}
	bindContent := func(message messageKey, content string) {
		contentByMessage[message] = cmp.Or(contentByMessage[message], content)
		v.expectRule("accepted_saved", contentByMessage[message] == content, "%v has the contents %s and %s", message, contentByMessage[message], content)
	}
	bindKey := func(p *Publish, message messageKey) {
		bindContent(message, p.Key)
		if !v.mayBeLost(p.Interval) { // Otherwise a repetition of the call may be executed again.
			serialByKey[p.Key] = cmp.Or(serialByKey[p.Key], message.serial)
			v.expectRule("idempotent_key", serialByKey[p.Key] == message.serial, "%s has the serials %v and %v", p.Key, serialByKey[p.Key], message.serial)
		}
	}
	for _, p := range v.publishes {
		if p.ID != "" {
			bindKey(p, messageKey{p.Sender, v.parseSerial(p.ID)})
		}
	}
	for _, handoffs := range v.handoffsByStream {
		for _, h := range handoffs {
			v.coverage[fmt.Sprintf("entry of a %s, %s %s", FindMember(h.Device).Class, h.Statement, h.GapReason)]++
			message, p := messageKey{h.Sender, v.getSerial(h.Epoch, h.Sequence)}, v.publishByKey[h.Key]
			switch {
			case h.GapStart != 0:
			case isLedgerSender(h.Sender):
				bindContent(message, fmt.Sprint(h.Checksum))
				if h.Sender == ArtifactSender {
					v.checkVersion(h)
				}
			default:
				v.expectRule("payload_intact", p != nil && p.Checksum == h.Checksum && p.Sender == h.Sender, "%+v", h)
				if p != nil {
					bindKey(p, message)
					v.expectRule("only_targets", v.mayBeTarget(p, h.Device), "%+v", h)
				}
			}
		}
	}
	v.checkStreamOrder()
	v.checkIssuedOrder(serialByKey)
	v.checkCallOrder()
}

func (v *Verifier) checkStreamOrder() {
	positions := map[streamKey]serial{}
	for _, s := range v.subscriptions {
		for _, id := range s.IDs {
			sender, _, _ := ParseID(id)
			if stream := (streamKey{s.Device, sender, s.Generation}); v.parseSerial(id).compare(positions[stream]) > 0 {
				positions[stream] = v.parseSerial(id)
			}
		}
	}
	for stream, handoffs := range v.handoffsByStream {
		previous, position := &Handoff{}, positions[stream]
		for _, h := range handoffs {
			isLater := v.getSerial(h.Epoch, cmp.Or(h.GapStart, h.Sequence)).compare(position) > 0
			v.expectRule("once_in_order", isLater || v.mayWidenGap(h, previous), "after %v: %+v", position, h)
			previous, position = h, v.getSerial(h.Epoch, h.Sequence)
		}
	}
	// Such a notice lies before the cursor's position, and covers what a recovery has put there.
	for _, notice := range v.passedNotices {
		v.expectRule("once_in_order", v.mayBeLost(Interval{0, notice.Time}), "without a loss of history: %+v", notice)
	}
}

func (v *Verifier) checkIssuedOrder(serialByKey map[string]serial) {
	latestBySender := map[string]serial{}
	for _, p := range slices.SortedFunc(slices.Values(v.publishes), func(a, b *Publish) int { return a.IssueIndex - b.IssueIndex }) {
		assigned, isAssigned := serialByKey[p.Key]
		if p.RejectionCode != 0 {
			v.expectRule("rejected_absent", !isAssigned, "%+v was delivered as %v", p, assigned)
		}
		if p.IssueIndex != 0 && isAssigned {
			v.expectRule("issued_order", assigned.compare(latestBySender[p.Sender]) > 0, "%s has the serial %v after %v", p.Key, assigned, latestBySender[p.Sender])
			latestBySender[p.Sender] = assigned
		}
	}
}

// checkCallOrder expects that no publish was answered before the call of a lower serial began, also among concurrent clients.
func (v *Verifier) checkCallOrder() {
	for _, publishes := range v.publishesBySender {
		kept := slices.DeleteFunc(slices.Clone(publishes), func(p *Publish) bool { return v.mayBeLost(p.Interval) })
		slices.SortFunc(kept, func(a, b *Publish) int { return v.parseSerial(a.ID).compare(v.parseSerial(b.ID)) })
		var latestStart Timestamp
		for _, p := range kept {
			v.expectRule("issued_order", p.End >= latestStart, "%s was accepted by %d, but a lower serial was called at %d", p.ID, p.End, latestStart)
			latestStart = max(latestStart, p.Start)
		}
	}
}

// isUnusableFor reports whether p needs a wire format that device lacks.
func (p *Publish) isUnusableFor(device string) bool {
	return p.MinFormat == 2 && FindMember(device).Class == ClassRobot
}

// mayWidenGap reports whether gap may start before the previous entry, as P4 permits once history has ended. Only
// a node that has lost its disk needs that, and only across a cold start, which it cannot tell from a loss of history.
func (v *Verifier) mayWidenGap(gap, previous *Handoff) bool {
	absence := Interval{previous.Time, gap.Time}
	return gap.Sequence > previous.Sequence && absence.End-absence.Start > ParametersBySite[GetSite(gap.Sender)].History && v.hasLostDisk(gap.Device, absence) &&
		slices.ContainsFunc(v.faults, func(f *Fault) bool { return f.Action == actionPowerLoss && len(f.Machines) > 1 && f.overlaps(absence) })
}

func (v *Verifier) mayBeTarget(p *Publish, device string) bool {
	if p.Targets != nil {
		return slices.Contains(p.Targets, device)
	}
	return !slices.ContainsFunc(v.observationsByID[p.ID], func(o *Observation) bool {
		_, isListed := o.Peers[device]
		return o.IsFinal && o.HasAllPeers && !isListed
	})
}

// findHandoff returns the message p or the gap notice that covers it, and whether the stream has reached p.
func (v *Verifier) findHandoff(p *Publish, device string, generation int) (entry *Handoff, isReached bool) {
	handoffs := v.handoffsByStream[streamKey{device, p.Sender, generation}]
	target := v.parseSerial(p.ID)
	index, _ := slices.BinarySearchFunc(handoffs, target, func(h *Handoff, target serial) int { return v.getSerial(h.Epoch, h.Sequence).compare(target) })
	if index == len(handoffs) {
		return nil, false
	}
	if h := handoffs[index]; v.getSerial(h.Epoch, cmp.Or(h.GapStart, h.Sequence)).compare(target) > 0 {
		return nil, true
	}
	return handoffs[index], true
}

// checkDelivery checks one target of an accepted message. first is its first state other than pending, or nil.
func (v *Verifier) checkDelivery(p *Publish, device string, first *Observation) {
	if first != nil && first.Peers[device].State == client.StateRefused {
		v.checkRefusal(p, device, first)
	}
	hasRead, class := false, FindMember(device).Class
	for generation := 0; class != "" && generation <= v.generationByDevice[device]; generation++ {
		entry, isReached := v.findHandoff(p, device, generation)
		if class == ClassTugger { // Its generations continue each other, from whatever its node has stored.
			hasRead = hasRead || entry != nil && entry.GapStart == 0
			continue
		}
		v.expectRule("no_omission", entry != nil || !isReached && generation < v.generationByDevice[device],
			"%s (retention %s) is missing on %s in generation %d", p.ID, p.Retention, device, generation)
		if entry != nil && entry.GapStart != 0 {
			v.expectRule("justified_gap", p.isUnusableFor(device) || entry.Time+v.clockSkew >= v.getEarliestExpiry(p), "%s is retained, but in the gap %+v", p.ID, entry)
		} else if entry != nil && !hasRead {
			hasRead = true
			v.checkIsolation(p, device, entry.Time)
		}
	}
	if class == ClassTugger {
		v.expectRule("no_omission", hasRead, "%s is missing on %s", p.ID, device)
	}
	if !hasRead {
		v.checkIsolation(p, device, MaxTimestamp)
	}
	if first != nil && first.Peers[device].State == client.StateDelivered {
		v.checkReceipt(p, device, first.End, hasRead)
	}
}

// isAlwaysUnreachable reports whether device could receive nothing throughout period.
func (v *Verifier) isAlwaysUnreachable(device string, during Interval) bool {
	return slices.ContainsFunc(v.periodsByKind[PeriodUnreachable], func(outage *Period) bool {
		return outage.Node == device && outage.contains(during.addMargin(v.clockSkew))
	})
}

func (v *Verifier) checkReceipt(p *Publish, device string, receiptTime Timestamp, hasRead bool) {
	v.expectRule("receipt_reachable", !v.isAlwaysUnreachable(device, Interval{p.Start, receiptTime}), "%s confirmed %s while it was unreachable", device, p.ID)
	v.expectRule("receipt_readable", hasRead || v.hasLostDisk(device, Interval{p.Start, MaxTimestamp}), "%s confirmed %s, but its application never got it", device, p.ID)
	v.expectRule("receipt_readable", !p.isUnusableFor(device), "%s confirmed %s, whose format it lacks", device, p.ID)
	for _, probe := range v.probesByDevice[device] {
		if receiptTime+v.clockSkew < probe.End && p.Sequence > probe.Committed[p.Sender] && !v.hasLostDisk(device, Interval{p.Start, probe.End}) {
			_, isStored := slices.BinarySearch(probe.Stored[p.Sender], p.Sequence)
			v.expectRule("receipt_on_disk", isStored, "%s confirmed %s at %d, but lacks it at %d", device, p.ID, receiptTime, probe.End)
		}
	}
}

// checkApplied expects that the application of device had handled p at reportTime. A scanner's files are recorded later.
func (v *Verifier) checkApplied(p *Publish, device string, reportTime Timestamp) {
	isHandled := false
	for generation := 0; generation <= v.generationByDevice[device]; generation++ {
		if entry, _ := v.findHandoff(p, device, generation); entry != nil && entry.Statement == StatementHandled {
			isHandled = isHandled || entry.Time <= reportTime+v.clockSkew || FindMember(device).Class == ClassScanner
		}
	}
	v.expectRule("applied_stated", isHandled, "%s is applied on %s at %d, but its application has not handled it", p.ID, device, reportTime)
}

// checkIsolation bounds the delay of a sender with only safety messages, if device is healthy and at most one machine has failed.
func (v *Verifier) checkIsolation(p *Publish, device string, handoffTime Timestamp) {
	if !strings.HasSuffix(p.Sender, "/alarm") {
		return
	}
	failedMachines := map[int]bool{}
	for _, f := range v.faults {
		if !f.overlaps(Interval{p.Start - recoveryTime, p.Start + maxHealthyDelay}) {
			continue
		}
		if f.Node == device || slices.Contains(f.Machines, FindMember(device).Machine) {
			return
		}
		if node := FindMember(f.Node); node.Class == ClassGateway {
			failedMachines[node.Machine] = true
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
