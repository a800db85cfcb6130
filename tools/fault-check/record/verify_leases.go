package record

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/client"
)

// mayBeExcusedByLookahead reports whether, at some instant of c, the position of a robot may have been valid, without the zone, and with a sufficient lookahead.
// The latest committed measurement counts until a later one replaces it, and concurrent ones only widen the position.
func (v *Verifier) mayBeExcusedByLookahead(name string, c *Clearance) bool {
	parameters, measurements := ParametersBySite[c.Site], v.measurementsByDevice[name]
	minLookahead := (parameters.MaxStaleness + parameters.BrakingTime) * 102 / 100
	for _, m := range slices.Backward(measurements[:sort.Search(len(measurements), func(index int) bool { return measurements[index].Start > c.End })]) {
		if m.Lookahead >= minLookahead && !slices.Contains(m.Zones, c.Zone) && c.Start < m.TicketAt+parameters.PositionTTL {
			return true
		}
		if m.IsCommitted && m.End < c.Start {
			break
		}
	}
	return false
}

// checkNextEntry expects that a robot does not enter a zone that was clear at the level applied, while its closure stands.
func (v *Verifier) checkNextEntry(c *Clearance, name string) {
	locations := v.locationsByDevice[name]
	for index := max(1, sort.Search(len(locations), func(index int) bool { return locations[index].Time > c.End })); index < len(locations); index++ {
		if entry := locations[index]; slices.Contains(entry.Zones, c.Zone) && !slices.Contains(locations[index-1].Zones, c.Zone) {
			v.expectRule("no_entry", !v.mustKnowClosure(name, c.Zone, Interval{c.Start, entry.Time}), "%+v after %+v", entry, c)
			return
		}
	}
}

// checkParking expects that no permit is renewed between the two calls of p.
func (v *Verifier) checkParking(p *Parking) {
	parked := Interval{p.Park.End, p.Unpark.Start}
	for _, isClone := range []bool{false, true} {
		for _, a := range v.answersByMachine[machineKey{p.Device, isClone}] {
			if parked.contains(a.Interval) {
				isRenewed := a.ValidForMillis > 0 && a.getCurrentTime()-roundingError > parked.Start
				v.expectRule(map[bool]Rule{false: "parked_no_lease", true: "joined_no_lease"}[p.IsJoin], !isRenewed, "%+v in %+v", a, p)
			}
		}
	}
}

// checkListedParking expects that a robot which a clearance lists as parked is parked or has never had a permit, and that it stands still.
func (v *Verifier) checkListedParking(c *Clearance, listed client.Parking) {
	answers, hasLastingPermit, motionEnd := v.answersByMachine[machineKey{device: listed.Name}], false, Timestamp(0)
	for _, a := range slices.Backward(answers[:sort.Search(len(answers), func(index int) bool { return answers[index].End >= c.Start })]) {
		if a.ValidForMillis > 0 {
			motionEnd = max(motionEnd, a.GetExpiry()+ParametersBySite[c.Site].BrakingTime)
			if hasLastingPermit = !v.mayBeLost(Interval{a.getCurrentTime(), a.End}); hasLastingPermit {
				break
			}
		}
	}
	mayBeParked := !hasLastingPermit || slices.ContainsFunc(v.parkingsByDevice[listed.Name], func(p *Parking) bool {
		return c.overlaps(Interval{p.Park.Start, p.Unpark.End})
	})
	v.expectRule("parked_listed", mayBeParked, "%+v lists %s, which is not parked", c, listed.Name)
	v.expectRule("parked_listed", motionEnd <= c.End+v.clockSkew, "%+v lists %s, which may move until %d", c, listed.Name, motionEnd)
}
