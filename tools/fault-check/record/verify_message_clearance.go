package record

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/client"
)

// checkPrecondition expects that the accepted messages on a subject form one chain, and that a 412 has a rival that explains it.
func (v *Verifier) checkPrecondition(p *Publish) {
	latestID, isCorrect := "none", false
	for _, other := range v.publishesBySender[p.Sender] {
		if other.Subject != p.Subject {
			continue
		}
		isWinner := other == p || p.RejectionCode == http.StatusPreconditionFailed && other.Start < p.End
		isCorrect, latestID = isCorrect || isWinner && latestID == p.IfLatest, other.ID
	}
	v.expectRule("if_latest", isCorrect, "%+v", p)
}

// checkMessageClearance expects that an answer without a cause could have been true at one instant of its request.
func (v *Verifier) checkMessageClearance(c *Clearance) {
	if c.Answer.Cause == "" {
		objection := v.findObjection(c, v.publishByID[c.MessageID])
		v.expectRule("clear_message", objection == "", "%s: %+v", objection, c)
	}
}

// findObjection returns why c cannot be true, or an empty string.
func (v *Verifier) findObjection(c *Clearance, p *Publish) (objection string) {
	hasEarlierExpiry := func(o *Observation) bool {
		for _, peer := range o.Peers {
			if peer.Reason == "expired" && o.End < c.Start {
				return true
			}
		}
		return false
	}
	isSuccessor := func(other *Publish) bool {
		return other.Subject == p.Subject && other.Sequence > p.Sequence && other.End < c.Start
	}
	switch request := v.expiryByID[p.ID]; {
	case p.Subject != c.Zone:
		return "the subject is another zone"
	case slices.ContainsFunc(v.publishesBySender[p.Sender], isSuccessor):
		return "the message was superseded"
	case request != nil && request.End < c.Start || slices.ContainsFunc(v.observationsByID[p.ID], hasEarlierExpiry):
		return "the retention had ended"
	}
	objection = "no position was reported"
	for _, report := range v.findReports(c.Site, c.Interval) {
		if objection = v.findPositionObjection(c, p, report); objection == "" {
			break
		}
	}
	return objection
}

// findPositionObjection takes an answer to assert a confirmation by each robot that it does not list, and that is in the zone or has no position.
// A stop guarantee never replaces the confirmation of a message.
func (v *Verifier) findPositionObjection(c *Clearance, p *Publish, report *Positions) string {
	if c.Answer.Clear && !report.mayBeValid(c.Start) {
		return "the positions had lapsed"
	}
	if !v.matchesTotal(c, report) {
		return fmt.Sprintf("the zone has %d robots", len(report.listRobots(c.Zone)))
	}
	for name, robotZones := range report.Zones {
		isListed := containsBlocker(c.Answer.Blocking, name) ||
			slices.ContainsFunc(c.Answer.Immobilized, func(override client.Override) bool { return override.Name == name })
		if !isListed && (len(robotZones) == 0 || slices.Contains(robotZones, c.Zone)) && !v.mayHaveConfirmed(c, p, name) {
			return name + " had not confirmed"
		}
	}
	return ""
}

func (v *Verifier) mayHaveConfirmed(c *Clearance, p *Publish, name string) bool {
	return slices.Contains(p.Targets, name) && !v.isAlwaysUnreachable(name, Interval{p.Start, c.End}) &&
		!slices.ContainsFunc(v.observationsByID[p.ID], func(o *Observation) bool {
			peer, isListed := o.Peers[name]
			return isListed && o.Start > c.End && (peer.State != client.StateDelivered || o.HasAllPeers && c.Level == client.LevelApplied && !peer.Applied)
		})
}
