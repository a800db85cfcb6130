package checker

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/scenario"
)

// peer is what the client has seen of one target of the message that is being checked.
type peer struct {
	state State
	// settledAt is when the client first saw a state other than pending, and request the last one that showed it.
	settledAt time.Duration
	request   int
	// pendingAt is the latest start of a request that showed the target pending.
	pendingAt time.Duration
	// isTimeInexact means that settledAt is only an upper bound, because the record is condensed.
	isTimeInexact bool
}

var unseenPeer = peer{settledAt: Never, pendingAt: -Never}

// siteCheck is the state of the message in one site.
type siteCheck struct {
	// The bounds are the model's until an answer has listed the sets, and exact afterwards.
	targets, required bounds
	// wasUnresolved means that the message was accepted before the site had frozen its targets.
	wasUnresolved bool
}

// messageCheck replays the observations of one message.
type messageCheck struct {
	*Checker
	*summary
	record     *Message
	senderSite int
	// sites has an entry for each site that the selectors cover, from firstSite on.
	firstSite   int
	sites       []siteCheck
	hasSnapshot bool
	// isModelUnknown limits the checks to those that compare the states of a peer with each other and with outcomes.
	isModelUnknown bool
	// seenRequired counts the settled states of the peers that may be required.
	seenRequired Counts
	// expiredAt and completedAt are when the client first saw that, or Never.
	expiredAt, completedAt time.Duration
}

func (m *messageCheck) reportViolation(rule Rule, format string, arguments ...any) {
	m.Violations.Add(rule, "%s (%s, sent at %v): %s", m.id, m.traffic.Name, m.Start, fmt.Sprintf(format, arguments...))
}

// reportTargetViolation also counts the violation at the site of node.
func (m *messageCheck) reportTargetViolation(node int, rule Rule, format string, arguments ...any) {
	m.reportViolation(rule, format, arguments...)
	m.Violations.countAtSite(m.scenario.Nodes[node].SiteIndex, rule)
}

func (m *messageCheck) describeObservation(observation *Observation) string {
	return fmt.Sprintf("the answer via %s at %v to a request at %v",
		m.scenario.Nodes[observation.Gateway].Name, observation.End, observation.Start)
}

func (m *messageCheck) runChecks() {
	m.expiredAt, m.completedAt = Never, Never
	m.selectSites()
	m.freezeSets()
	for index := range m.record.Observations {
		m.replayObservation(&m.record.Observations[index])
	}
	m.totals.Observations += len(m.record.Observations)
	if m.id != "" {
		m.checkStatuses()
		m.checkClearances()
	}
	m.measureLatency()
	if m.id != "" {
		m.dropExpiredSites()
		m.summarizeStates()
	}
}

func (m *messageCheck) selectSites() {
	siteCount := len(m.scenario.Sites)
	if m.publish.Site != scenario.AnySite {
		m.firstSite, siteCount = m.publish.Site, 1
	}
	for site := m.firstSite; site < m.firstSite+siteCount; site++ {
		frozenBy, wasUnresolved := m.findFreezeTime(site)
		targets, required := m.selectTargets(m.publish, site, Interval{min(m.Start, m.timeline.End), min(frozenBy, m.timeline.End)})
		m.sites = append(m.sites, siteCheck{targets: targets, required: required, wasUnresolved: wasUnresolved})
		first := m.scenario.Sites[site].FirstNode
		for node := first; node < first+m.scenario.Sites[site].NodeCount; node++ {
			m.peers[node] = unseenPeer
		}
	}
}

func (m *messageCheck) findSite(site int) *siteCheck {
	if site < m.firstSite || site >= m.firstSite+len(m.sites) {
		return nil
	}
	return &m.sites[site-m.firstSite]
}

// listNodes yields the node of each member of a site.
func (c *Checker) listNodes(site int, members memberset.Set) iter.Seq2[memberset.Index, int] {
	return func(yield func(memberset.Index, int) bool) {
		for member := range members.All() {
			if !yield(member, c.scenario.Sites[site].FirstNode+int(member)) {
				return
			}
		}
	}
}

// freezeSets checks each listing of the target and required sets against the model and against the earlier listings.
func (m *messageCheck) freezeSets() {
	unresolvedByRequest := map[int][]int{}
	for index := range m.record.Observations {
		observation := &m.record.Observations[index]
		awaited := unresolvedByRequest[observation.Request]
		if len(awaited)+len(observation.UnresolvedSites) > 0 {
			unresolvedByRequest[observation.Request] = observation.UnresolvedSites
		}
		if observation.IsSnapshot || len(awaited) > 0 && !observation.IsMissing {
			m.hasSnapshot = true
			m.narrowSets(observation, awaited, "target", observation.Groups, func(site *siteCheck) *bounds { return &site.targets })
		}
		if observation.HasRequired {
			m.narrowSets(observation, awaited, "required target", observation.Required, func(site *siteCheck) *bounds { return &site.required })
		}
	}
	for index := range m.sites {
		site := &m.sites[index]
		if m.traffic.RequiresZone {
			site.required = bounds{site.required.certain.Intersection(site.targets.possible), site.required.possible.Intersection(site.targets.possible)}
		} else if m.hasSnapshot {
			site.required = site.targets
		}
	}
}

func (m *messageCheck) narrowSets(observation *Observation, awaitedSites []int, kind string, groups []Group, getBounds func(*siteCheck) *bounds) {
	listed := make([]memberset.Set, len(m.scenario.Sites))
	for _, group := range groups {
		listed[group.Site].AddAll(group.Members)
	}
	for site, members := range listed {
		if !observation.listsSite(site, awaitedSites) {
			continue
		}
		expected := &bounds{}
		if check := m.findSite(site); check != nil {
			expected = getBounds(check)
		}
		for _, node := range m.listNodes(site, expected.certain.Difference(members)) {
			m.reportViolation(RuleWrongTargets, "%s omits the %s %s", m.describeObservation(observation), kind, m.scenario.Nodes[node].Name)
		}
		for _, node := range m.listNodes(site, members.Difference(expected.possible)) {
			m.reportViolation(RuleWrongTargets, "%s lists %s, which is not a %s", m.describeObservation(observation), m.scenario.Nodes[node].Name, kind)
		}
		*expected = bounds{members, members}
	}
}

func (m *messageCheck) replayObservation(observation *Observation) {
	if observation.IsMissing && !m.isModelUnknown && observation.End < m.Start+m.scenario.GetMinLifetime(m.traffic) {
		m.reportViolation(RuleLostMessage, "%s does not know the accepted message", m.describeObservation(observation))
	}
	m.checkUnresolvedSites(observation)
	for _, group := range observation.Groups {
		site := m.findSite(group.Site)
		for member, node := range m.listNodes(group.Site, group.Members) {
			if site != nil && site.targets.possible.Contains(member) {
				m.replayState(observation, node, group.State, site.required.possible.Contains(member))
			} else if !observation.IsSnapshot {
				m.reportViolation(RuleWrongTargets, "%s has a state for %s, which is not a target", m.describeObservation(observation), m.scenario.Nodes[node].Name)
			}
		}
	}
	if observation.Status != nil && observation.Status.IsExpired && !m.isModelUnknown {
		m.observeExpiry(observation)
	}
	if observation.Outcome == OutcomeComplete {
		m.completedAt = min(m.completedAt, observation.End)
	}
	if len(observation.Groups) > 0 && observation.Outcome != "" && m.hasSnapshot {
		m.checkOutcomeAgainstStates(observation)
	}
}

// replayState checks that a target's state changes only out of pending. An
// answer may be older than another one only if the two requests overlap.
func (m *messageCheck) replayState(observation *Observation, node int, state State, isRequired bool) {
	seen := &m.peers[node]
	switch {
	case state == StatePending && (seen.settledAt >= observation.Start && seen.request != observation.Request):
		seen.pendingAt = max(seen.pendingAt, observation.Start)
	case seen.state == StatePending:
		seen.state, seen.settledAt, seen.request = state, observation.End, observation.Request
		m.settledAt = max(m.settledAt, observation.End)
		if observation.LastNode > 0 && observation.LastNode != node+1 {
			seen.settledAt, seen.isTimeInexact = seen.settledAt-1, true
		}
		if isRequired {
			m.seenRequired.addState(state)
		}
		if !m.isModelUnknown {
			m.checkSettledState(observation, node, state)
		}
	case seen.state == state:
		seen.request = observation.Request
	default:
		m.reportViolation(RuleIllegalTransition, "%s was %v at %v, but is %v in %s",
			m.scenario.Nodes[node].Name, seen.state, seen.settledAt, state, m.describeObservation(observation))
	}
}

func (c *Counts) addState(state State) {
	if state == StateDelivered {
		c.Delivered++
	} else {
		c.Refused++
	}
}

// checkSettledState checks that something justifies the state that a target has entered.
func (m *messageCheck) checkSettledState(observation *Observation, node int, state State) {
	target := &m.scenario.Nodes[node]
	hasFormat := target.Class.MaxFormat >= m.traffic.MinFormat
	switch {
	case state == StateDelivered && !hasFormat:
		m.reportViolation(RuleUndecodable, "%s is delivered, but lacks format %d", target.Name, m.traffic.MinFormat)
	case state == StateDelivered:
		m.checkAudits(node, observation.End)
		m.observeRegistration(node, m.Start, observation.End)
	case state == StateExpired:
		m.observeExpiry(observation)
	case state == StateUnknown, state == StateVersion && hasFormat,
		state == StateRemoved && m.health.findRemoval(node).Start > observation.End:
		m.reportViolation(RuleWrongRefusal, "nothing justifies refusing %s with reason %v in %s", target.Name, state, m.describeObservation(observation))
	}
}

func (m *messageCheck) observeExpiry(observation *Observation) {
	if m.expiredAt == Never && observation.End < m.getEarliestExpiry() {
		m.reportViolation(RuleEarlyExpiry, "retention is %v, but it has expired in %s", m.traffic.Retention, m.describeObservation(observation))
	}
	m.expiredAt = min(m.expiredAt, observation.End)
}

// checkCatchUp checks that a target that returned long before the end of retention could still get the message.
func (m *messageCheck) checkCatchUp(node int) {
	limit, state, target := cmp.Or(m.scenario.Expect.MaxCatchUpTime, new(defaultMaxCatchUpTime)), m.peers[node].state, &m.scenario.Nodes[node]
	if state != StatePending && state != StateExpired {
		return
	}
	end := min(m.getEarliestExpiry(), m.timeline.End)
	window := Interval{end - *limit, end}
	if m.End <= window.Start && m.health.isHealthy(node, m.senderSite, window) && !m.health.outages[target.SiteIndex].overlaps(window) {
		m.reportTargetViolation(node, RuleLostPayload, "%s ended as %v, although it had no fault from %v to %v", target.Name, state, window.Start, end)
	}
}

// summarizeStates keeps the final states for CheckDevice, and counts them.
func (m *messageCheck) summarizeStates() {
	history := &m.senders[m.publish.Sender]
	for offset, site := range m.sites {
		if site.targets.possible.IsEmpty() {
			continue
		}
		result := siteSummary{summary: m.summary, targets: site.targets}
		for member, node := range m.listNodes(m.firstSite+offset, site.targets.possible) {
			if site.targets.certain.Contains(member) {
				m.checkCatchUp(node)
			}
			switch seen := &m.peers[node]; seen.state {
			case StatePending:
				m.totals.Pending++
			case StateDelivered:
				result.delivered.Add(member)
				m.totals.Deliveries++
				m.totals.LastDeliveryAt = max(m.totals.LastDeliveryAt, seen.settledAt)
			case StateExpired, StateVersion:
				result.missed.Add(member)
				fallthrough
			default:
				m.totals.Refusals[seen.state.String()]++
			}
		}
		history.bySite[m.firstSite+offset] = append(history.bySite[m.firstSite+offset], result)
	}
}
