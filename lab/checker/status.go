package checker

import "sort"

// span is an inclusive range of counts.
type span struct{ low, high int }

func (s span) contains(count int) bool { return s.low <= count && count <= s.high }

// setSpans bounds the counts of a status over the targets or over the required targets.
type setSpans struct {
	total span
	// delivered and refused bound the final counts, given the last seen states.
	delivered, refused span
}

func (m *messageCheck) computeSpans(getBounds func(*siteCheck) bounds) (spans setSpans) {
	for offset := range m.sites {
		set := getBounds(&m.sites[offset])
		for member, node := range m.listNodes(m.firstSite+offset, set.possible) {
			certainCount := 0
			if set.certain.Contains(member) {
				certainCount = 1
			}
			spans.total = span{spans.total.low + certainCount, spans.total.high + 1}
			switch m.peers[node].state {
			case StatePending:
				spans.delivered.high++
				spans.refused.high++
			case StateDelivered:
				spans.delivered = span{spans.delivered.low + certainCount, spans.delivered.high + 1}
			default:
				spans.refused = span{spans.refused.low + certainCount, spans.refused.high + 1}
			}
		}
	}
	return spans
}

// progress is the most advanced of several answers.
type progress struct {
	targets, required Counts
	outcome           Outcome
}

func (p *progress) mergeProgress(other progress) {
	p.targets, p.required = mergeCounts(p.targets, other.targets), mergeCounts(p.required, other.required)
	if p.outcome == "" || p.outcome == OutcomePending && other.outcome != "" {
		p.outcome = other.outcome
	}
}

func mergeCounts(a, b Counts) Counts {
	return Counts{Total: max(a.Total, b.Total), Delivered: max(a.Delivered, b.Delivered), Refused: max(a.Refused, b.Refused)}
}

func (c Counts) hasRegressedFrom(earlier Counts) bool {
	return c.Delivered < earlier.Delivered || c.Refused < earlier.Refused || earlier.Total != 0 && c.Total != earlier.Total
}

// checkStatuses checks each status by itself, against the states of the peers, and against the answers before it.
func (m *messageCheck) checkStatuses() {
	targets := m.computeSpans(func(site *siteCheck) bounds { return site.targets })
	required := m.computeSpans(func(site *siteCheck) bounds { return site.required })
	observations := m.record.Observations
	// prefixes[i] merges the first i observations.
	prefixes := make([]progress, 1, len(observations)+1)
	byRequest := map[int]progress{}
	isReadAgain := false
	// An outage may outlast the message's history. Another rule reports a purge that is too early.
	purgeAt := m.Start + m.scenario.GetMinLifetime(m.traffic)
	hasOutageAtPurge := m.health.outages[m.senderSite].overlaps(Interval{purgeAt - CatchUpTime, purgeAt})
	for index := range observations {
		observation := &observations[index]
		earlier := byRequest[observation.Request]
		earlier.mergeProgress(prefixes[sort.Search(index, func(i int) bool { return observations[i].End >= observation.Start })])
		current := progress{outcome: observation.Outcome}
		isReadAgain = isReadAgain || observation.IsMissing && hasOutageAtPurge
		if status := observation.Status; status != nil {
			current.targets, current.required = status.Targets, status.Required
			isReadAgain = isReadAgain || observation.Start > m.End
			m.checkStatus(observation)
			targets, required := targets, required
			if len(observation.UnresolvedSites) > 0 {
				targets, required = setSpans{}, setSpans{} // A selector with a zone covers one site.
			}
			m.checkCounts(observation, "targets", status.Targets, targets, earlier.targets)
			m.checkCounts(observation, "required", status.Required, required, earlier.required)
		}
		if current.outcome != "" && earlier.outcome != "" && earlier.outcome != OutcomePending && current.outcome != earlier.outcome {
			m.reportViolation(RuleIllegalTransition, "the outcome was %s, but is %s in %s", earlier.outcome, current.outcome, m.describeObservation(observation))
		}
		earlier.mergeProgress(current)
		byRequest[observation.Request] = earlier
		current.mergeProgress(prefixes[index])
		prefixes = append(prefixes, current)
	}
	lastWindow := Interval{m.timeline.End - CatchUpTime - HealthMargin, m.timeline.End}
	if !isReadAgain && m.End < lastWindow.Start && !m.health.outages[m.senderSite].overlaps(lastWindow) {
		m.reportViolation(RuleLostMessage, "no gateway answered a request for its status")
	}
}

func (m *messageCheck) checkStatus(observation *Observation) {
	status := observation.Status
	if status.ID != m.id || status.Sequence != m.sequence || status.Size != m.publish.Size || status.SHA256 != m.digest {
		m.reportViolation(RuleChangedMessage, "%s has id %s, sequence %d, size %d and sha256 %s; expected sequence %d, size %d and sha256 %s",
			m.describeObservation(observation), status.ID, status.Sequence, status.Size, status.SHA256, m.sequence, m.publish.Size, m.digest)
	}
	threshold := m.traffic.Threshold.ComputeCount(status.Required.Total)
	if status.ThresholdCount != threshold {
		m.reportViolation(RuleWrongCounts, "%s has threshold_count %d, expected %d", m.describeObservation(observation), status.ThresholdCount, threshold)
	}
	expected := OutcomePending
	switch {
	case len(observation.UnresolvedSites) > 0 && !status.IsExpired:
	case status.Targets.Total == 0:
		expected = OutcomeFailed
	case status.Required.Delivered >= threshold:
		expected = OutcomeComplete
	case status.Required.Total-status.Required.Refused < threshold:
		expected = OutcomeFailed
	}
	if expected == OutcomeComplete && status.HasUnverifiedSite && m.mayLackVerification(observation) {
		expected = OutcomePending
		if status.IsExpired {
			expected = OutcomeFailed
		}
	}
	// A count needs only the receipts of verified sites.
	if m.traffic.Threshold.Count > 0 && status.Required.Delivered >= threshold {
		if status.Required.Delivered-status.UnverifiedDeliveredCount >= threshold {
			expected = OutcomeComplete
		}
		if status.HasUnverifiedSite && !m.mayLackVerification(observation) {
			m.reportViolation(RuleWrongOutcome, "%s has an unverified site that no fault explains", m.describeObservation(observation))
		}
	}
	if status.HasLostHistory {
		if !m.mayHaveLostTargets(observation) {
			m.reportViolation(RuleWrongOutcome, "%s has the cause history_lost, which no recovery explains", m.describeObservation(observation))
		} else if expected == OutcomePending {
			expected = OutcomeFailed
		}
	}
	if observation.Outcome != expected {
		m.reportWrongOutcome(observation, threshold)
	}
}

func (m *messageCheck) reportWrongOutcome(observation *Observation, threshold int) {
	var cause string
	if observation.Status.HasUnverifiedSite && !m.mayLackVerification(observation) {
		cause = ", and an unverified site that no fault explains"
	}
	m.reportViolation(RuleWrongOutcome, "%s has outcome %s with required %+v and threshold %d%s",
		m.describeObservation(observation), observation.Outcome, observation.Status.Required, threshold, cause)
}

// mayLackVerification reports whether the faults explain that another site
// had not verified the targets at the time of observation, or at an earlier expiry.
func (m *messageCheck) mayLackVerification(observation *Observation) bool {
	window := Interval{min(observation.Start, m.Start+m.traffic.Retention) - CatchUpTime, observation.End}
	for offset := range m.sites {
		site := m.firstSite + offset
		if site != m.senderSite && (window.Start <= m.End || !m.health.hasRoute(m.senderSite, site, window) ||
			m.health.outages[site].overlaps(window) || m.health.outages[m.senderSite].overlaps(window)) {
			return true
		}
	}
	return false
}

func (m *messageCheck) checkCounts(observation *Observation, name string, counts Counts, spans setSpans, earlier Counts) {
	isFinal := counts.Pending == 0
	switch {
	case counts.Delivered+counts.Pending+counts.Refused != counts.Total || min(counts.Delivered, counts.Pending, counts.Refused) < 0:
		m.reportViolation(RuleWrongCounts, "%s %+v do not add up in %s", name, counts, m.describeObservation(observation))
	case !spans.total.contains(counts.Total):
		m.reportViolation(RuleWrongTargets, "%s has %d %s, expected %d to %d", m.describeObservation(observation), counts.Total, name, spans.total.low, spans.total.high)
	case counts.Delivered > spans.delivered.high || counts.Refused > spans.refused.high,
		isFinal && (counts.Delivered < spans.delivered.low || counts.Refused < spans.refused.low):
		m.reportViolation(RuleWrongCounts, "%s has %s %+v, but the states of the peers give %d delivered and %d refused",
			m.describeObservation(observation), name, counts, spans.delivered.low, spans.refused.low)
	case counts.hasRegressedFrom(earlier):
		m.reportViolation(RuleIllegalTransition, "%s has %s %+v, after an answer with %d delivered and %d refused of %d",
			m.describeObservation(observation), name, counts, earlier.Delivered, earlier.Refused, earlier.Total)
	}
}

// checkOutcomeAgainstStates checks an outcome that arrives with, or after, the states that it counts.
func (m *messageCheck) checkOutcomeAgainstStates(observation *Observation) {
	if observation.Outcome == OutcomePending {
		return
	}
	var total span
	for _, site := range m.sites {
		total = span{total.low + site.required.certain.Len(), total.high + site.required.possible.Len()}
	}
	threshold := m.traffic.Threshold
	isPossible := m.seenRequired.Delivered >= threshold.ComputeCount(total.low)
	if observation.Outcome != OutcomeComplete {
		isPossible = total.low-m.seenRequired.Refused < threshold.ComputeCount(total.high) ||
			observation.End >= m.Start+m.traffic.Retention && m.mayLackVerification(observation) ||
			m.hasFailedByRecovery(observation)
	}
	if !isPossible {
		m.reportViolation(RuleWrongOutcome, "%s has outcome %s, but %d of %d required peers are delivered and %d refused; the threshold is %v",
			m.describeObservation(observation), observation.Outcome, m.seenRequired.Delivered, total.low, m.seenRequired.Refused, threshold)
	}
}
