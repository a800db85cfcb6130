package load

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// holder is one sender's hold on one zone. It has at most one change in flight. A closure replaces
// the previous one, so the holder releases the zone only when none of its closures needs it any more.
type holder struct {
	Holding
	zone  scenario.Destination
	route Route
	// due has the closures that are not yet acknowledged, and standing those that the next release ends.
	due, standing []*checker.Closure
	// activeCount counts the standing closures that wait for the clearance or for the end of their hold.
	activeCount int
	closureID   string
	hasRequest  bool
}

func (d *Driver) scheduleClosures() {
	never := checker.Interval{Start: checker.Never, End: checker.Never}
	d.holders = map[Holding]*holder{}
	for index, planned := range d.plan.Closures {
		if d.HasSite(planned.Site) {
			record := &checker.Closure{Index: index, Closing: never, Release: never, ClearAt: checker.Never}
			d.records.Zones.Closures = append(d.records.Zones.Closures, record)
			d.scheduleInPhase(planned.At, func() {
				h := d.getHolder(&planned)
				h.due = append(h.due, record)
				d.advanceHolder(h)
			})
		}
	}
	d.unfinishedClosureCount = len(d.records.Zones.Closures)
	if d.unfinishedClosureCount > 0 {
		d.sampleZones()
	}
}

func (d *Driver) getHolder(publish *scenario.Publish) *holder {
	site := &d.scenario.Sites[publish.Site]
	key := Holding{Site: site.Name, Zone: site.Zones[publish.Zone], Holder: strings.ReplaceAll(string(d.plan.Senders[publish.Sender].Name), "/", "-")}
	if d.holders[key] == nil {
		d.holders[key] = &holder{Holding: key, zone: publish.Destination, route: d.getSenderRoute(publish.Sender)}
	}
	return d.holders[key]
}

func (d *Driver) advanceHolder(h *holder) {
	switch {
	case h.hasRequest:
	case len(h.due) > 0:
		h.hasRequest, h.due[0].Closing.Start = true, d.Clock.Now()
		d.closeZone(h)
	case len(h.standing) > 0 && h.activeCount == 0:
		h.hasRequest = true
		for _, record := range h.standing {
			record.Release.Start = d.Clock.Now()
		}
		d.releaseZone(h, false)
	}
}

// closeZone sends the holder's first due closure until it has a definite answer.
func (d *Driver) closeZone(h *holder) {
	record := h.due[0]
	planned := &d.plan.Closures[record.Index]
	request := &ClosureRequest{Holding: h.Holding, Reason: fmt.Sprintf("lab-%d-%d", d.scenario.Seed, planned.Index), Payload: d.scenario.BuildPayload(planned)}
	if request.Payload != nil {
		request.ContentType = d.scenario.Traffic[planned.Traffic].Payload.GetContentType()
	}
	d.API.CloseZone(h.route, request, func(closureID string, err error) {
		if d.phase != phaseLoad || d.shouldRetry(err, func() { d.closeZone(h) }) {
			return
		}
		h.due, h.hasRequest = h.due[1:], false
		if err != nil {
			record.Rejection = err.Error()
			d.recordError("close a zone", err)
			d.unfinishedClosureCount--
		} else {
			record.Closing.End, h.closureID, h.standing = d.Clock.Now(), closureID, append(h.standing, record)
			h.activeCount++
			d.holdClosure(h, record)
		}
		d.advanceHolder(h)
	})
}

// holdClosure ends a closure when its hold is over, and the zone has been clear or its retention has passed.
func (d *Driver) holdClosure(h *holder, record *checker.Closure) {
	planned := &d.plan.Closures[record.Index]
	traffic := &d.scenario.Traffic[planned.Traffic]
	endClosure := sync.OnceFunc(func() {
		d.scheduleInPhase(planned.At+traffic.Hold, func() {
			h.activeCount--
			d.advanceHolder(h)
		})
	})
	d.scheduleInPhase(record.Closing.End+traffic.Retention, endClosure)
	d.waitForClearance(h, record, endClosure)
}

// waitForClearance watches the zone until it is clear or the closure is released, which the holder's later closures may postpone.
func (d *Driver) waitForClearance(h *holder, record *checker.Closure, handleClear func()) {
	d.readZoneClearance(h.route, h.zone, maxClearanceWait, func(isClear bool) {
		switch {
		case record.Release.Start != checker.Never:
		case isClear:
			record.ClearAt = d.Clock.Now()
			handleClear()
		default:
			d.scheduleInPhase(d.Clock.Now()+pollInterval, func() { d.waitForClearance(h, record, handleClear) })
		}
	})
}

// releaseZone repeats a release until it has a definite answer. If isRepeated, a rejection means that an earlier attempt succeeded.
func (d *Driver) releaseZone(h *holder, isRepeated bool) {
	d.API.ReleaseZone(h.route, h.Holding, h.closureID, func(err error) {
		if d.phase != phaseLoad || d.shouldRetry(err, func() { d.releaseZone(h, true) }) {
			return
		}
		if !isRepeated {
			d.recordError("release a zone", err)
		}
		for _, record := range h.standing {
			record.Release.End = d.Clock.Now()
		}
		d.unfinishedClosureCount -= len(h.standing)
		h.standing, h.hasRequest = nil, false
		d.advanceHolder(h)
	})
}

func (d *Driver) readZoneClearance(route Route, zone scenario.Destination, wait time.Duration, done func(isClear bool)) {
	site, startedAt := &d.scenario.Sites[zone.Site], d.Clock.Now()
	d.API.GetZoneClearance(route, site.Name, site.Zones[zone.Zone], wait, func(isClear bool, err error) {
		if d.phase != phaseLoad {
			return
		}
		if err == nil {
			d.records.Zones.Answers = append(d.records.Zones.Answers, checker.ZoneAnswer{
				Interval: checker.Interval{Start: startedAt, End: d.Clock.Now()}, Destination: zone, Gateway: route[0], IsClear: isClear,
			})
		}
		done(isClear)
	})
}

// sampleZones repeatedly asks a random gateway about the zone of a random closure, whether that is closed or open by then.
func (d *Driver) sampleZones() {
	closures := d.records.Zones.Closures
	zone := d.plan.Closures[closures[d.random.IntN(len(closures))].Index].Destination
	d.readZoneClearance(d.drawRoute(zone.Site), zone, 0, func(bool) {})
	d.scheduleInPhase(d.Clock.Now()+fleetSampleInterval, d.sampleZones)
}
