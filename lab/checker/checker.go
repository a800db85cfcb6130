package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Checker checks one run in three phases: CheckMessage for each record, in any
// order; FinishMessages; then CheckDevice for each application log. Between the
// phases it keeps a few bitmaps per message and target site, and only the slow deliveries.
type Checker struct {
	Violations Violations

	scenario *scenario.Scenario
	plan     *scenario.Plan
	timeline *Timeline
	health   *health
	artifact artifactIndex
	// moves, waypoints and audits are by node.
	waypoints [][]Waypoint
	moves     [][]Move
	audits    [][]*Audit

	// senders is by index into Plan.Senders.
	senders       []senderHistory
	senderIndexes map[message.Sender]int
	// peers is scratch space of CheckMessage, by node.
	peers []peer
	// starts has, by node, its restarts in order.
	starts [][]start
	// reliances lists the clear answers that depend on a restarted robot.
	reliances []reliance
	// leaseReliances is by node.
	leaseReliances map[int][]leaseReliance
	samples        []Sample
	// siteSamples is by target site.
	siteSamples    [][]Sample
	closureSamples []ClosureSample
	totals         Totals
	// slowDeliveries has, by site, the delays of healthy devices that exceed MaxAddedDelay.
	slowDeliveries map[int]map[delivery]time.Duration
}

// senderHistory is what the checker keeps about the messages of one sender.
type senderHistory struct {
	// attempted lists every message that was sent, in the order of issue after FinishMessages.
	attempted []*summary
	// bySite lists, for each site, the accepted messages that may target it, by sequence after FinishMessages.
	bySite map[int][]siteSummary
}

// summary is what later phases need of one message.
type summary struct {
	publish *scenario.Publish
	traffic *scenario.Traffic
	// Interval runs from the first attempt to the answer.
	Interval
	id       string
	sequence uint64
	digest   string
	// mayBeAccepted means that the client never learned whether the message was accepted. That then holds for its sender's later ones too.
	mayBeAccepted bool
	// settledAt is when the client saw the last change of state.
	settledAt time.Duration
	// clearAnswers lists the clearance requests that succeeded.
	clearAnswers []Clearance
}

// getEarliestExpiry returns the time before which the message must not expire.
func (m *summary) getEarliestExpiry() time.Duration { return m.Start + m.traffic.Retention }

// siteSummary is the last seen state of one message in one site.
type siteSummary struct {
	*summary
	targets bounds
	// missed has the targets that are refused as expired or for their version.
	delivered, missed memberset.Set
}

// Totals counts (message, peer) pairs and requests.
type Totals struct {
	Deliveries, Pending int
	// Refusals is by reason.
	Refusals map[string]int
	// LastDeliveryAt is when the client saw the last receipt.
	LastDeliveryAt time.Duration
	// These count how much evidence the checks had.
	Observations, Clearances, ClearAnswers, Audits, AuditedDeliveries, ZoneViews, StoppedRobots int
}

// New returns a checker for a run of plan.
func New(s *scenario.Scenario, plan *scenario.Plan, timeline *Timeline) *Checker {
	c := &Checker{
		scenario: s, plan: plan, timeline: timeline, health: newHealth(s, timeline), artifact: newArtifactIndex(s, &timeline.Artifact),
		moves: make([][]Move, len(s.Nodes)), audits: make([][]*Audit, len(s.Nodes)), peers: make([]peer, len(s.Nodes)),
		senderIndexes: map[message.Sender]int{}, slowDeliveries: map[int]map[delivery]time.Duration{},
		waypoints: make([][]Waypoint, len(s.Nodes)), leaseReliances: map[int][]leaseReliance{},
		siteSamples: make([][]Sample, len(s.Sites)),
		totals:      Totals{Refusals: map[string]int{}, Audits: len(timeline.Audits)},
	}
	for _, move := range timeline.Moves {
		c.moves[move.Node] = append(c.moves[move.Node], move)
	}
	for _, waypoint := range timeline.Waypoints {
		c.waypoints[waypoint.Node] = append(c.waypoints[waypoint.Node], waypoint)
	}
	for index := range timeline.Audits {
		audit := &timeline.Audits[index]
		c.audits[audit.Node] = append(c.audits[audit.Node], audit)
	}
	for index, sender := range plan.Senders {
		c.senderIndexes[sender.Name] = index
		c.senders = append(c.senders, senderHistory{bySite: map[int][]siteSummary{}})
	}
	for node := range s.Nodes {
		c.starts = append(c.starts, c.listStarts(node))
	}
	return c
}

// CheckMessage checks everything that the client saw of one message. It does not retain record.
func (c *Checker) CheckMessage(record *Message) {
	check := c.newMessageCheck(record)
	if record.SentAt != Never {
		history := &c.senders[check.publish.Sender]
		history.attempted = append(history.attempted, check.summary)
	}
	check.runChecks()
}

func (c *Checker) newMessageCheck(record *Message) *messageCheck {
	publish := &c.plan.Publishes[record.Publish]
	return &messageCheck{Checker: c, record: record, senderSite: c.plan.Senders[publish.Sender].Site, summary: &summary{
		publish: publish, traffic: &c.scenario.Traffic[publish.Traffic],
		Interval: Interval{record.SentAt, record.AnsweredAt}, id: record.ID, sequence: record.Sequence,
		digest:        message.ComputeDigest(c.scenario.BuildPayload(publish)).String(),
		mayBeAccepted: record.AnsweredAt == Never,
	}}
}

// FinishMessages runs the checks that compare messages with each other.
func (c *Checker) FinishMessages() {
	for index := range c.senders {
		history := &c.senders[index]
		slices.SortFunc(history.attempted, func(a, b *summary) int { return a.publish.Index - b.publish.Index })
		for _, summaries := range history.bySite {
			slices.SortStableFunc(summaries, func(a, b siteSummary) int { return cmp.Compare(a.sequence, b.sequence) })
		}
		c.checkSequences(history.attempted)
		c.checkSupersededClearances(history.attempted)
	}
	c.checkRestartDependencies()
	c.checkDelays()
	for _, samples := range append([][]Sample{c.samples}, c.siteSamples...) {
		slices.SortFunc(samples, func(a, b Sample) int { return a.Publish - b.Publish })
	}
}

// checkSequences checks that a sender's accepted messages are numbered in the order of issue, without a hole.
func (c *Checker) checkSequences(attempts []*summary) {
	var previous uint64
	for _, current := range attempts {
		if current.id == "" {
			continue
		}
		if current.sequence != previous+1 {
			c.Violations.Add(RuleWrongSequence, "%s has sequence %d, but the sender's previous message has %d",
				current.id, current.sequence, previous)
		}
		previous = current.sequence
	}
}

// ListSamples returns the latencies of each scheduled publish, in plan order. Call it after FinishMessages.
func (c *Checker) ListSamples() []Sample { return c.samples }

// ListSiteSamples is ListSamples for the publishes to a site or to the whole fleet, with the delays of that site's devices only.
func (c *Checker) ListSiteSamples(site int) []Sample { return c.siteSamples[site] }

// GetTotals returns the counts over all checked messages.
func (c *Checker) GetTotals() Totals { return c.totals }

// CheckRecords runs the first two phases on records that are all in memory.
func CheckRecords(s *scenario.Scenario, plan *scenario.Plan, records *Records) *Checker {
	c := New(s, plan, &records.Timeline)
	for _, record := range records.Messages {
		c.CheckMessage(record)
	}
	c.FinishMessages()
	return c
}
