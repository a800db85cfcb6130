package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Condenser shrinks the records of one machine, which does not know when other
// machines really applied their faults. It runs the checks that compare the
// answers about one peer with each other, since they need no timeline. Then it
// keeps each peer's final state, and gives receipts that the remaining checks cannot
// tell apart the time of the last of them. That preserves each latency of a Sample, also by site.
type Condenser struct {
	checker *Checker
	// nodeEvents and siteEvents list the planned faults that may touch a node, and those that may cut a site off.
	nodeEvents, siteEvents [][]int
	// ledgerEvents lists, by site, the planned faults that may cost its ledger the quorum or a route.
	ledgerEvents [][]int
	// isAudited is by node. The receipts of such a node keep their exact times.
	isAudited []bool
}

// NewCondenser returns a condenser for the records of a run of plan. It is not safe for concurrent use.
func NewCondenser(s *scenario.Scenario, plan *scenario.Plan, voters [][]int) *Condenser {
	c := &Condenser{
		checker: New(s, plan, &Timeline{Voters: voters}), isAudited: make([]bool, len(s.Nodes)),
		nodeEvents: make([][]int, len(s.Nodes)), siteEvents: make([][]int, len(s.Sites)), ledgerEvents: make([][]int, len(s.Sites)),
	}
	for index, event := range plan.Faults {
		if event.Action.LeavesNodeHealthy() {
			continue
		}
		nodes := slices.Clone(event.Nodes)
		for _, site := range event.LeaderSites {
			nodes = append(nodes, voters[site]...)
		}
		for _, node := range plan.ListAffectedNodes(&event, nodes) {
			c.nodeEvents[node] = append(c.nodeEvents[node], index)
			c.isAudited[node] = c.isAudited[node] || event.Action.KillsNode() || event.Action == scenario.ActionPause && event.For == 0
		}
		for _, site := range event.Sites {
			c.siteEvents[site] = append(c.siteEvents[site], index)
		}
	}
	for site := range voters {
		events := slices.Clone(c.siteEvents[site])
		for _, voter := range voters[site] {
			events = slices.Concat(events, c.nodeEvents[voter], c.siteEvents[s.Nodes[voter].SiteIndex])
		}
		c.ledgerEvents[site] = slices.Compact(slices.Sorted(slices.Values(events)))
	}
	return c
}

// GetViolations returns the breaches that condensed records no longer show.
func (c *Condenser) GetViolations() *Violations { return &c.checker.Violations }

// Condense returns a smaller record. One with a clear answer is returned as it
// is, since the check of a clearance needs every time at which a peer was pending.
func (c *Condenser) Condense(record *Message) *Message {
	first := slices.IndexFunc(record.Observations, func(o Observation) bool { return len(o.Groups) > 0 })
	if first < 0 || !record.Observations[first].IsSnapshot || slices.ContainsFunc(record.Clearances, func(c Clearance) bool { return c.IsClear }) {
		return record
	}
	if slices.ContainsFunc(record.Observations, func(o Observation) bool { return len(o.UnresolvedSites) > 0 }) {
		return record // No single listing has its sets.
	}
	m := c.checker.newMessageCheck(record)
	m.replayWithoutModel()
	opening := record.Observations[first]
	opening.Outcome, opening.Groups = "", nil
	for site := range m.sites {
		if targets := m.sites[site].targets.possible; !targets.IsEmpty() {
			opening.Groups = append(opening.Groups, Group{Site: site, Members: targets})
		}
	}
	// A later listing could be the only one with the required set.
	if index := slices.IndexFunc(record.Observations, func(o Observation) bool { return o.HasRequired }); index >= 0 {
		opening.HasRequired, opening.Required = true, record.Observations[index].Required
	}
	condensed := *record
	condensed.Observations = slices.Concat([]Observation{opening}, c.groupFinalStates(m, opening), listStatuses(record.Observations))
	slices.SortStableFunc(condensed.Observations, func(a, b Observation) int { return cmp.Compare(a.End, b.End) })
	return &condensed
}

// replayWithoutModel takes the first listing as the true sets, and checks the other answers against it.
func (m *messageCheck) replayWithoutModel() {
	m.isModelUnknown = true
	m.sites = make([]siteCheck, len(m.scenario.Sites))
	for index, site := range m.scenario.Sites {
		all := make(memberset.Set, (site.NodeCount+63)/64)
		for word := range all {
			all[word] = ^uint64(0)
		}
		m.sites[index] = siteCheck{targets: bounds{possible: all}, required: bounds{possible: all}}
	}
	m.freezeSets()
	for site := range m.sites {
		for _, node := range m.listNodes(site, m.sites[site].targets.possible) {
			m.peers[node] = unseenPeer
		}
	}
	for index := range m.record.Observations {
		m.replayObservation(&m.record.Observations[index])
	}
}

// listStatuses returns the observations without their peers. Of a stream, it keeps the steps that change the outcome.
func listStatuses(observations []Observation) (statuses []Observation) {
	outcomes := map[int]Outcome{}
	for _, o := range observations {
		if o.IsMissing || o.Status != nil || o.Outcome != outcomes[o.Request] {
			statuses = append(statuses, Observation{
				Interval: o.Interval, Request: o.Request, Gateway: o.Gateway, IsMissing: o.IsMissing, Outcome: o.Outcome, Status: o.Status,
			})
			outcomes[o.Request] = o.Outcome
		}
	}
	return statuses
}

// peerClass is equal for peers of one message and site that are either all healthy or all unhealthy.
type peerClass struct {
	state      State
	isRequired bool
	// events is a hash of the faults that may touch the peers.
	events uint64
	site   int
	// node is one more than the only peer of the class, or zero. A fault on a ledger's
	// leader may touch each voter or its machine, and does touch one, so those nodes share no class.
	node int
	// exactTime is zero if the peers may take the time of the last one.
	exactTime time.Duration
}

// peerBatch is the peers of one class.
type peerBatch struct {
	group Group
	// lastNode settled last, at settledAt.
	lastNode  int
	settledAt time.Duration
}

// groupFinalStates returns steps of the stream that began with opening, which settle each peer that m saw settled.
func (c *Condenser) groupFinalStates(m *messageCheck, opening Observation) (steps []Observation) {
	batches := map[peerClass]*peerBatch{}
	var batch *peerBatch
	var batchClass peerClass
	for site := range m.sites {
		for member, node := range m.listNodes(site, m.sites[site].targets.possible) {
			seen := &m.peers[node]
			if seen.state == StatePending {
				continue
			}
			class := c.classifyPeer(m, site, node)
			class.isRequired = m.sites[site].required.possible.Contains(member)
			if batch == nil || class != batchClass {
				batch, batchClass = batches[class], class
				if batch == nil {
					batch = &peerBatch{group: Group{Site: site, State: seen.state}, settledAt: -Never}
					batches[class] = batch
				}
			}
			batch.addPeer(member, node, seen)
		}
	}
	for _, batch := range slices.SortedFunc(maps.Values(batches), func(a, b *peerBatch) int { return a.lastNode - b.lastNode }) {
		steps = append(steps, Observation{
			Interval: Interval{opening.Start, batch.settledAt}, Request: opening.Request, Gateway: opening.Gateway,
			Groups: []Group{batch.group}, LastNode: batch.lastNode + 1,
		})
	}
	return steps
}

func (b *peerBatch) addPeer(member memberset.Index, node int, seen *peer) {
	b.group.Members.Add(member)
	if seen.settledAt > b.settledAt {
		b.lastNode, b.settledAt = node, seen.settledAt
	}
}

func (c *Condenser) classifyPeer(m *messageCheck, site, node int) peerClass {
	seen := &m.peers[node]
	class := peerClass{state: seen.state, site: site}
	isExact := seen.state != StateDelivered || c.isAudited[node]
	for _, events := range [...][]int{c.nodeEvents[node], c.siteEvents[site], c.ledgerEvents[m.senderSite]} {
		for _, index := range events {
			event := &m.plan.Faults[index]
			end, hasEnd := event.GetEnd()
			isOver := hasEnd && event.Action != scenario.ActionRemove && end+MaxFaultLag+SteadyMargin < m.publish.At
			if !isOver && event.At-faultStartMargin <= seen.settledAt {
				class.events = class.events*1_000_003 + uint64(index) + 1
				if len(event.LeaderSites) > 0 && slices.Contains(c.nodeEvents[node], index) {
					class.node = node + 1
				}
				isExact = isExact || seen.settledAt <= event.At+faultStartMargin
			}
		}
		class.events *= 31
	}
	if isExact {
		class.exactTime = seen.settledAt
	}
	return class
}
