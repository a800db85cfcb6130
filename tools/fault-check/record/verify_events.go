package record

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/client"
)

// checkEventStreams expects that all readers get the same events in the same order, each once, and a gap only after a recovery has begun.
func (v *Verifier) checkEventStreams() {
	checksumByID, successorByID := map[string]uint32{}, map[string]string{}
	readerCounts := map[string]int{}
	for _, events := range v.eventsByReader {
		for _, e := range events {
			readerCounts[e.ID]++
		}
	}
	for _, events := range v.eventsByReader {
		isSeen, previous, lastGapTime := map[string]bool{}, &StreamEvent{ID: "start"}, Timestamp(0)
		for index, e := range events {
			if v.coverage["event "+e.Kind]++; e.Kind == "gap" {
				v.expectRule("event_order", v.findNextStart(PeriodRecovery, 0) < e.Time, "without a recovery: %+v", e)
				previous, lastGapTime = nil, e.Time
				continue
			}
			checksumByID[e.ID] = cmp.Or(checksumByID[e.ID], e.Checksum)
			v.expectRule("event_order", !isSeen[e.ID] && checksumByID[e.ID] == e.Checksum, "%+v is repeated, or differs for another reader", e)
			if previous != nil && (readerCounts[e.ID] == len(v.eventsByReader) || !v.mayBeLostEvent(events[index:])) {
				successorByID[previous.ID] = cmp.Or(successorByID[previous.ID], e.ID)
				v.expectRule("event_order", successorByID[previous.ID] == e.ID, "%+v follows %s, and for another reader %s does", e, previous.ID, successorByID[previous.ID])
			}
			isSeen[e.ID], previous = true, e
			if p := v.publishByID[e.Message]; e.Kind == "outcome" && p != nil && !v.mayBeLost(p.Interval) {
				v.checkOutcomeEvent(e, p)
			}
		}
		v.checkEventCounts(events, lastGapTime)
	}
}

// mayBeLostEvent reports whether the first of a reader's remaining events arrived after a loss of history began, and before a gap.
func (v *Verifier) mayBeLostEvent(events []*StreamEvent) bool {
	return v.mayBeLost(Interval{0, events[0].Time}) && slices.ContainsFunc(events, func(e *StreamEvent) bool { return e.Kind == "gap" })
}

// countFinalStates returns the states of the targets of p at the end of the run.
func (v *Verifier) countFinalStates(p *Publish) (counts client.Counts) {
	for _, o := range v.observationsByID[p.ID] {
		if o.IsFinal {
			counts = o.countRequiredPeers()
		}
	}
	return counts
}

// checkOutcomeEvent applies to a message with the threshold all.
func (v *Verifier) checkOutcomeEvent(e *StreamEvent, p *Publish) {
	isComplete := e.State == string(client.OutcomeComplete)
	isPremature := isComplete && slices.ContainsFunc(p.Targets, func(name string) bool { return v.isAlwaysUnreachable(name, Interval{p.Start, e.Time}) })
	final := v.countFinalStates(p)
	v.expectRule("event_outcome", isComplete == (final.Delivered == len(p.Targets)) && !isPremature, "%+v, and finally %+v", e, final)
}

// checkEventCounts expects one event for each publish and each completion since a reader's last gap and, if it has had none, for each close.
func (v *Verifier) checkEventCounts(events []*StreamEvent, lastGapTime Timestamp) {
	type subject struct{ kind, name string }
	counts, expectedCounts := map[subject]int{}, map[subject]int{}
	for _, e := range events {
		counts[subject{e.Kind, cmp.Or(e.Message, e.Zone+" "+e.State)}]++
	}
	for _, p := range v.publishes {
		if p.ID != "" && p.Start > lastGapTime && !v.mayBeLost(p.Interval) {
			expectedCounts[subject{"publish", p.ID}] = 1
			if v.countFinalStates(p).Delivered == len(p.Targets) {
				expectedCounts[subject{"outcome", p.ID}] = 1
			}
		}
	}
	for zone, closures := range v.closuresByZone {
		for _, c := range closures {
			if lastGapTime == 0 {
				expectedCounts[subject{"zone_close", zone.zone + " " + c.Holder}]++
			}
		}
	}
	for s, expected := range expectedCounts {
		v.expectRule("event_complete", counts[s] == expected, "%s has %d events %v, expected %d", events[0].Reader, counts[s], s, expected)
	}
}
