package record

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/client"
)

// getEarliestExpiry returns when the retention of p may have ended.
func (v *Verifier) getEarliestExpiry(p *Publish) Timestamp {
	if request := v.expiryByID[p.ID]; request != nil {
		return min(request.Start, p.Start+p.Retention)
	}
	return p.Start + p.Retention
}

// mayBeRejected reports whether p gives a cause for its RejectionCode.
func (p *Publish) mayBeRejected() bool {
	return map[int]bool{
		http.StatusTooManyRequests: true, http.StatusInsufficientStorage: p.Priority != "safety", http.StatusPreconditionFailed: p.IfLatest != "",
		http.StatusUnprocessableEntity: p.Targets == nil, http.StatusForbidden: p.HasScopedToken,
	}[p.RejectionCode]
}

func (v *Verifier) checkPublish(p *Publish) {
	if p.IfLatest != "" {
		v.checkPrecondition(p)
	}
	if p.Priority == "safety" {
		v.expectRule("safety_admitted", p.RejectionCode == 0 || p.IfLatest != "" && p.RejectionCode == http.StatusPreconditionFailed, "%+v", p)
	}
	if p.IsFinal {
		v.expectRule("recovery", p.ID != "", "%+v", p)
	}
	if p.RejectionCode != 0 {
		v.expectRule("status_code", p.mayBeRejected(), "%+v", p)
	}
	if p.ID == "" {
		v.coverage[fmt.Sprintf("publish without ID, status code %d", p.RejectionCode)]++
		return
	}
	v.checkAppliedPeers(p)
	if v.mayBeLost(p.Interval) {
		v.coverage["publish accepted, and perhaps lost"]++
		return
	}
	v.coverage["publish accepted"]++
	observations := v.observationsByID[p.ID]
	settledBy, targets := v.findSettlements(p)
	v.expectRule("settled", slices.ContainsFunc(observations, func(o *Observation) bool {
		return o.IsFinal && !o.HasPendingPeer() && (len(o.UnresolvedSites)+len(o.UnverifiedSites) == 0 || p.Retention < LongRetention)
	}), "%s has no final observation, or a pending target in it", p.ID)
	for _, o := range observations {
		mayBePurged := o.End >= v.getEarliestExpiry(p)+ParametersBySite[GetSite(p.Sender)].History
		v.expectRule("accepted_saved", (o.ErrorCode == 0 || o.ErrorCode == http.StatusGone && mayBePurged) && (o.Status == nil || o.Status.Digest == p.Digest), "%+v", o)
		if o.Status != nil {
			v.checkOutcome(p, o)
			v.checkCounts(p, o, settledBy)
		}
		if o.HasAllPeers {
			v.checkTargets(p, o, targets)
		}
		for name, peer := range o.Peers {
			if first := settledBy[name]; first != nil {
				isEqual := peer.State == first.Peers[name].State && peer.Reason == first.Peers[name].Reason
				v.expectRule("final_states", isEqual || peer.State == client.StatePending && o.Start <= first.End, "%s: %+v after %+v", name, o, first)
			}
		}
	}
	for _, name := range targets {
		v.checkDelivery(p, name, settledBy[name])
	}
}

// findSettlements returns the first lasting observation in which each peer of p is not pending, and every peer that any names.
func (v *Verifier) findSettlements(p *Publish) (settledBy map[string]*Observation, targets []string) {
	settledBy, targets = map[string]*Observation{}, slices.Clone(p.Targets)
	for _, o := range v.observationsByID[p.ID] {
		for name, peer := range o.Peers {
			if !slices.Contains(targets, name) {
				targets = append(targets, name)
			}
			if peer.State != client.StatePending && (settledBy[name] == nil || o.End < settledBy[name].End) && !v.mayBeLost(o.Interval) {
				settledBy[name] = o
			}
		}
	}
	return settledBy, targets
}

// checkAppliedPeers expects that `applied` is true, is never withdrawn, and arrives from a device that commits each entry.
func (v *Verifier) checkAppliedPeers(p *Publish) {
	appliedTimes := map[string]Timestamp{}
	for _, o := range v.observationsByID[p.ID] {
		for name, peer := range o.Peers {
			if peer.Applied {
				v.checkApplied(p, name, o.End)
				v.expectRule("applied_stated", peer.State != client.StatePending, "%s is applied and pending in %+v", name, o)
			}
			if peer.Applied && !v.mayBeLost(o.Interval) && !v.mayBeLost(p.Interval) {
				appliedTimes[name] = min(o.End, cmp.Or(appliedTimes[name], MaxTimestamp))
			}
			if o.IsFinal && p.mustBeApplied(name) {
				v.expectRule("applied_reported", !slices.Contains(o.ListUnappliedPeers(p), name), "%s never applies %s", name, p.ID)
			}
		}
	}
	for _, o := range v.observationsByID[p.ID] {
		for name, appliedTime := range appliedTimes {
			if peer, isListed := o.Peers[name]; isListed && o.HasAllPeers && o.Start > appliedTime {
				v.expectRule("applied_final", peer.Applied, "%s was applied at %d, but is not in %+v", name, appliedTime, o)
			}
		}
	}
}

func (v *Verifier) checkOutcome(p *Publish, o *Observation) {
	status, expected := o.Status, client.OutcomePending
	thresholdCount, confirmedCount := (status.Total*p.ThresholdPercent+99)/100, status.Delivered
	if status.Level == client.LevelApplied {
		confirmedCount = status.Applied
	}
	mayHaveFailedByExpiry := status.Outcome == client.OutcomeFailed && o.End >= v.getEarliestExpiry(p)
	switch {
	case len(o.UnresolvedSites) > 0:
		if v.coverage["status with an unresolved site"]++; mayHaveFailedByExpiry {
			expected = client.OutcomeFailed
		}
	case status.Total == 0 && p.Subject == "" || status.Delivered+status.Pending < thresholdCount:
		expected = client.OutcomeFailed
	case len(o.UnverifiedSites) > 0:
		if mayHaveFailedByExpiry {
			expected = client.OutcomeFailed
		}
	case confirmedCount >= thresholdCount:
		expected = client.OutcomeComplete
	}
	hasCorrectTotal := p.Targets == nil || status.ThresholdCount == thresholdCount && (status.Total == len(p.Targets) || p.Subject != "")
	hasCorrectCode := status.WaitCode == 0 || status.WaitCode == map[bool]int{true: http.StatusOK, false: http.StatusConflict}[expected == client.OutcomeComplete]
	v.expectRule("outcome", status.Outcome == expected && status.Total == status.Delivered+status.Pending+status.Refused && hasCorrectTotal && hasCorrectCode,
		"%s: %+v, expected %s", p.ID, status, expected)
}

// checkCounts compares a status with the other answers about its message.
func (v *Verifier) checkCounts(p *Publish, o *Observation, settledBy map[string]*Observation) {
	status := o.Status
	for _, other := range v.observationsByID[p.ID] {
		if earlier := other.Status; earlier != nil && other.End < o.Start && !v.mayBeLost(other.Interval) {
			isSameLevel := (earlier.Level == client.LevelApplied) == (status.Level == client.LevelApplied)
			v.expectRule("final_states", earlier.Delivered <= status.Delivered && earlier.Refused <= status.Refused &&
				(earlier.Outcome == client.OutcomePending || earlier.Outcome == status.Outcome || !isSameLevel), "%s: %+v after %+v", p.ID, status, earlier)
		}
		if other.HasAllPeers && other.Start > o.End && len(other.UnresolvedSites) == 0 && !v.mayBeLost(o.Interval) {
			later := other.countRequiredPeers()
			v.expectRule("final_states", status.Delivered <= later.Delivered && (status.Total == later.Total || len(o.UnresolvedSites) > 0), "%s: %+v before peers %+v", p.ID, status, later)
			if status.Level == client.LevelApplied {
				v.expectRule("applied_count", status.Applied <= later.Applied, "%s: %+v before peers %+v", p.ID, status, later)
			}
		}
	}
	counts := map[client.State]int{}
	for name, first := range settledBy {
		if first.End < o.Start && first.Peers[name].Required {
			counts[first.Peers[name].State]++
		}
	}
	v.expectRule("final_states", counts[client.StateDelivered] <= status.Delivered && counts[client.StateRefused] <= status.Refused, "%s: %+v after peers %v", p.ID, status, counts)
}

func (o *Observation) countRequiredPeers() (counts client.Counts) {
	for _, peer := range o.Peers {
		if peer.Required {
			counts.Total, counts.Delivered = counts.Total+1, counts.Delivered+countIf(peer.State == client.StateDelivered)
			counts.Applied += countIf(peer.Applied)
		}
	}
	return counts
}

// checkTargets compares a complete peer list with targets, the union of all, and with the selector.
func (v *Verifier) checkTargets(p *Publish, o *Observation, targets []string) {
	names := slices.Sorted(maps.Keys(o.Peers))
	expected := slices.DeleteFunc(slices.Sorted(slices.Values(targets)), func(name string) bool { return slices.Contains(o.UnresolvedSites, GetSite(name)) })
	v.expectRule("frozen_targets", slices.Equal(names, expected) && (p.Targets == nil || len(names) == len(p.Targets)), "%s has targets %v, expected %v", p.ID, names, expected)
	for name, peer := range o.Peers {
		isAlwaysRequired, isEverRequired := true, true
		if p.Subject != "" {
			isAlwaysRequired, isEverRequired = v.locateRobot(name, p.Subject, p.Interval)
		}
		v.expectRule("frozen_targets", peer.Required && isEverRequired || !peer.Required && !isAlwaysRequired, "%s: %s is required: %t", p.ID, name, peer.Required)
	}
	if p.Zone != "" {
		v.checkZoneTargets(p, o)
	}
	for _, original := range v.observationsByID[p.ResendOf] {
		for name, peer := range original.Peers {
			isTarget, hasMessage := slices.Contains(names, name), peer.State == client.StateDelivered || peer.LateReceipt && original.End < p.Start
			hasMissed := original.IsFinal && peer.State == client.StateRefused && !peer.LateReceipt
			v.expectRule("resend_targets", isTarget && !hasMessage || !isTarget && !hasMissed, "%s has targets %v, and %s was %+v", p.ID, names, name, peer)
		}
	}
}

func (v *Verifier) checkZoneTargets(p *Publish, o *Observation) {
	for _, site := range Sites {
		if slices.Contains(o.UnresolvedSites, site) {
			continue
		}
		freeze := Interval{p.Start, o.End}
		for _, other := range v.observationsByID[p.ID] {
			if (other.Status != nil || other.HasAllPeers) && !slices.Contains(other.UnresolvedSites, site) {
				freeze.End = min(freeze.End, other.End)
			}
		}
		for _, name := range SelectNames(site, ClassRobot) {
			_, isTarget := o.Peers[name]
			isAlwaysInside, isEverInside := v.locateRobot(name, p.Zone, freeze)
			v.expectRule("zone_targets", isTarget && isEverInside || !isTarget && !isAlwaysInside, "%s to zone %s: %s is a target: %t", p.ID, p.Zone, name, isTarget)
		}
	}
}

func (v *Verifier) checkRefusal(p *Publish, name string, first *Observation) {
	reason, class := first.Peers[name].Reason, FindMember(name).Class
	v.coverage["refusal "+reason]++
	if reason == "expired" {
		v.expectRule("no_early_expiry", first.End >= v.getEarliestExpiry(p), "%s expired after %s of %s", p.ID, first.End-p.Start, p.Retention)
		return
	}
	isImported := class == ""
	v.expectRule("refusal_reason", reason == "version" && p.isUnusableFor(name) || reason == "removed" && isImported, "%s: %s refused with reason %q", p.ID, name, reason)
}

func (v *Verifier) checkReplay(r *Replay) {
	if r.ID == "" && r.RejectionCode == 0 || r.RejectionCode == http.StatusTooManyRequests {
		return
	}
	isCorrect := r.ID == v.publishByKey[r.Key].ID && r.IsReplayed
	if r.HasOtherContent {
		isCorrect = r.RejectionCode == http.StatusUnprocessableEntity
	}
	v.expectRule("idempotent_key", isCorrect, "%+v", r)
}
