package main

import (
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/client"
)

func (v *verifier) checkPublish(p *publish) {
	if p.Priority == "safety" {
		v.expectRule("safety_admitted", p.RejectionCode == 0, "%+v", p)
	}
	if p.IsFinal {
		v.expectRule("recovery", p.ID != "", "%+v", p)
	}
	if p.ID == "" {
		v.coverage[fmt.Sprintf("publish without ID, status code %d", p.RejectionCode)]++
		return
	}
	v.coverage["publish accepted"]++
	observations := v.observationsByID[p.ID]
	// settledBy has the first observation in which each peer is not pending.
	settledBy, targets := map[string]*observation{}, slices.Clone(p.Targets)
	for _, o := range observations {
		for name, peer := range o.Peers {
			if !slices.Contains(targets, name) {
				targets = append(targets, name)
			}
			if peer.State != client.StatePending && (settledBy[name] == nil || o.End < settledBy[name].End) {
				settledBy[name] = o
			}
		}
	}
	v.expectRule("settled", slices.ContainsFunc(observations, func(o *observation) bool {
		return o.IsFinal && !o.hasPendingPeer() && (len(o.UnresolvedSites)+len(o.UnverifiedSites) == 0 || p.Retention < longRetention)
	}), "%s has no final observation, or a pending target in it", p.ID)
	for _, o := range observations {
		mayBePurged := o.End >= p.Start+p.Retention+historyBySite[getSite(p.Sender)]
		v.expectRule("accepted_saved", o.ErrorCode == 0 || o.ErrorCode == http.StatusGone && mayBePurged, "%+v", o)
		if o.Status != nil {
			v.checkStatus(p, o, settledBy)
		}
		if o.HasAllPeers {
			v.checkTargets(p, o, targets)
		}
		for name, peer := range o.Peers {
			if peer.Applied {
				v.checkApplied(p, name, o.End)
			}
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

func (v *verifier) checkStatus(p *publish, o *observation, settledBy map[string]*observation) {
	status, expected := o.Status, client.OutcomePending
	thresholdCount := (status.Total*p.ThresholdPercent + 99) / 100
	switch {
	case len(o.UnresolvedSites) > 0:
		v.coverage["status with an unresolved site"]++
		if status.Outcome == client.OutcomeFailed && o.End >= p.Start+p.Retention {
			expected = client.OutcomeFailed
		}
	case status.Total == 0 || status.Delivered+status.Pending < thresholdCount:
		expected = client.OutcomeFailed
	case len(o.UnverifiedSites) > 0:
		if status.Outcome == client.OutcomeFailed && o.End >= p.Start+p.Retention {
			expected = client.OutcomeFailed
		}
	case status.Delivered >= thresholdCount:
		expected = client.OutcomeComplete
	}
	v.expectRule("outcome", status.Outcome == expected && status.Total == status.Delivered+status.Pending+status.Refused &&
		(p.Targets == nil || status.Total == len(p.Targets) && status.ThresholdCount == thresholdCount), "%s: %+v, expected %s", p.ID, status, expected)
	for _, other := range v.observationsByID[p.ID] {
		if earlier := other.Status; earlier != nil && other.End < o.Start {
			v.expectRule("final_states", earlier.Delivered <= status.Delivered && earlier.Refused <= status.Refused &&
				(earlier.Outcome == client.OutcomePending || earlier.Outcome == status.Outcome), "%s: %+v after %+v", p.ID, status, earlier)
		}
	}
	counts := map[client.State]int{}
	for name, first := range settledBy {
		if first.End < o.Start {
			counts[first.Peers[name].State]++
		}
	}
	v.expectRule("final_states", counts[client.StateDelivered] <= status.Delivered && counts[client.StateRefused] <= status.Refused, "%s: %+v after peers %v", p.ID, status, counts)
}

// checkTargets compares a complete peer list with targets, the union of all, and with the selector.
func (v *verifier) checkTargets(p *publish, o *observation, targets []string) {
	names := slices.Sorted(maps.Keys(o.Peers))
	expected := slices.DeleteFunc(slices.Sorted(slices.Values(targets)), func(name string) bool { return slices.Contains(o.UnresolvedSites, getSite(name)) })
	v.expectRule("frozen_targets", slices.Equal(names, expected) && (p.Targets == nil || len(names) == len(p.Targets)), "%s has targets %v, expected %v", p.ID, names, expected)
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

func (v *verifier) checkZoneTargets(p *publish, o *observation) {
	for _, site := range sites {
		if slices.Contains(o.UnresolvedSites, site) {
			continue
		}
		freeze := interval{p.Start, o.End}
		for _, other := range v.observationsByID[p.ID] {
			if (other.Status != nil || other.HasAllPeers) && !slices.Contains(other.UnresolvedSites, site) {
				freeze.End = min(freeze.End, other.End)
			}
		}
		for _, name := range selectNames(site, "robot") {
			_, isTarget := o.Peers[name]
			isAlwaysInside, isEverInside := v.locateRobot(name, p.Zone, freeze)
			v.expectRule("zone_targets", isTarget && isEverInside || !isTarget && !isAlwaysInside, "%s to zone %s: %s is a target: %t", p.ID, p.Zone, name, isTarget)
		}
	}
}

func (v *verifier) checkRefusal(p *publish, name string, first *observation) {
	reason, class := first.Peers[name].Reason, findMember(name).class
	v.coverage["refusal "+reason]++
	if reason == "expired" {
		v.expectRule("no_early_expiry", first.End >= p.Start+p.Retention, "%s expired after %s of %s", p.ID, first.End-p.Start, p.Retention)
		return
	}
	isImported := class == ""
	v.expectRule("refusal_reason", reason == "version" && p.MinFormat == 2 && class == "robot" || reason == "removed" && isImported, "%s: %s refused with reason %q", p.ID, name, reason)
}

func (v *verifier) checkReplay(r *replay) {
	if r.ID == "" && r.RejectionCode == 0 || r.RejectionCode == http.StatusTooManyRequests {
		return
	}
	isCorrect := r.ID == v.publishByKey[r.Key].ID
	if r.HasOtherContent {
		isCorrect = r.RejectionCode == http.StatusUnprocessableEntity
	}
	v.expectRule("idempotent_key", isCorrect, "%+v", r)
}
