package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

func (o *Observation) isUnresolved(site int) bool { return slices.Contains(o.UnresolvedSites, site) }

// listsSite reports whether the observation has the whole sets of site. awaitedSites has
// the unresolved sites of the stream's previous step, which a later step lists once.
func (o *Observation) listsSite(site int, awaitedSites []int) bool {
	return !o.isUnresolved(site) && (o.IsSnapshot || len(awaitedSites) == 0 || slices.Contains(awaitedSites, site))
}

// findFreezeTime returns a time by which the targets in site were frozen, or Never.
func (m *messageCheck) findFreezeTime(site int) (frozenBy time.Duration, wasUnresolved bool) {
	frozenBy = Never
	for index := range m.record.Observations {
		switch observation := &m.record.Observations[index]; {
		case observation.isUnresolved(site):
			wasUnresolved = true
			if frozenBy < observation.Start {
				m.reportViolation(RuleIllegalTransition, "site %s was resolved at %v, but is unresolved in %s",
					m.scenario.Sites[site].Name, frozenBy, m.describeObservation(observation))
			}
		case !observation.IsMissing:
			frozenBy = min(frozenBy, observation.End)
		}
	}
	if !wasUnresolved {
		return m.End, false
	}
	return frozenBy, true
}

// checkUnresolvedSites checks that only another site's zone is unresolved, and that this prevents completion.
func (m *messageCheck) checkUnresolvedSites(observation *Observation) {
	for _, site := range observation.UnresolvedSites {
		name := m.scenario.Sites[site].Name
		if site != m.publish.Site || site == m.senderSite || m.publish.Zone == scenario.AnyZone {
			m.reportViolation(RuleWrongTargets, "%s lists %s as unresolved, whose positions the selectors do not need", m.describeObservation(observation), name)
		} else if observation.Outcome == OutcomeComplete {
			m.reportViolation(RuleWrongOutcome, "%s is complete while site %s is unresolved", m.describeObservation(observation), name)
		}
	}
}

// dropExpiredSites leaves no targets in the sites that were still unresolved when the message expired, or
// when a recovery failed it.
func (m *messageCheck) dropExpiredSites() {
	for index := range m.record.Observations {
		if observation := &m.record.Observations[index]; observation.Outcome == OutcomeFailed {
			for _, site := range observation.UnresolvedSites {
				if !m.hasFailedByRecovery(observation) {
					m.observeExpiry(observation)
				}
				if m.findSite(site) != nil {
					*m.findSite(site) = siteCheck{}
				}
			}
		}
	}
}
