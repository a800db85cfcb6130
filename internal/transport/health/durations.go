// Package health decides when a peer counts as slow or failed. It holds the times of a
// failover, the rule that replaces a peer, and the score of this node's own lag.
package health

import "time"

// Promise P5 lets a fault add PromisedDelay for healthy devices. Every time below is a share of it.
const (
	PromisedDelay = 2 * time.Second
	// TargetDelay is what the loss of one relay or leader should add to a closure, while no node lacks CPU time.
	TargetDelay = PromisedDelay * 3 / 10
	// MaxTimeoutExtension bounds LocalLag.GetTimeoutExtension.
	MaxTimeoutExtension = PromisedDelay * 3 / 10
)

// Detection on a link.
const (
	// MinSilenceTimeout and MaxSilenceTimeout bound the time without an answer after which a link is unresponsive.
	MinSilenceTimeout = TargetDelay / 2
	MaxSilenceTimeout = PromisedDelay / 2
	// MinGatewaySilenceTimeout replaces the lower bound between two gateways of one site, whose probes are frequent. It is most of the time of an election.
	MinGatewaySilenceTimeout = MinSilenceTimeout - SearchPollInterval
	// HeartbeatInterval is the longest time between two packets of a leader, or between two gateways of one site.
	HeartbeatInterval = TargetDelay / 6
	// SuspicionDelay is by how much an answer may exceed the base round-trip time before the peer is examined more closely.
	SuspicionDelay = TargetDelay / 10
	// MinQueueingDelay is by how much a round trip must exceed the base to count as late. Bulk transfers keep their queues shorter.
	MinQueueingDelay = TargetDelay / 30
	// CongestionHold is how long every answer must be late before a node's own link counts as congested. It spans a heartbeat.
	CongestionHold = HeartbeatInterval + MinQueueingDelay
)

// The change of a node's relay.
const (
	// IdlePollInterval is the longest time between two polls of a connected relay.
	IdlePollInterval = PromisedDelay * 3 / 10
	// SearchPollInterval replaces it while the primary relay is suspect.
	SearchPollInterval = TargetDelay / 12
	// SwitchMargin is by how much a peer's response time may exceed that of an alternative.
	SwitchMargin = TargetDelay / 6
	// SwitchHold is how long it must do so. It spans a further poll, so that one lost packet changes nothing.
	SwitchHold = SearchPollInterval
	// ReturnHold is how long a better-ranked relay must be healthy before a node returns to it.
	ReturnHold = PromisedDelay * 3 / 2
)

// The change of a leader.
const (
	// LeaderLease is how long after a leader's message a voter refuses to help elect another.
	LeaderLease = MinSilenceTimeout
	// ElectionTimeout is the age of the leader's last message at which the first voter campaigns, although the link is responsive.
	ElectionTimeout = LeaderLease + HeartbeatInterval
	// ElectionStagger separates the campaigns of the voters, in order of preference, to avoid split votes.
	ElectionStagger = TargetDelay / 12
	// StreamTimeout is how far a leader's replies may lag before a gateway ends its streams. It outlasts an election.
	StreamTimeout = ElectionTimeout + ElectionStagger
)

// For congestion.go.
const (
	// minDelaySum is more than jitter or reordering adds to consecutive samples. A longer queue thus needs fewer of them.
	minDelaySum = MinSilenceTimeout
)

// For lag.go.
const (
	// minLateness is more than a wake-up takes on a processor that has time to spare.
	minLateness = 10 * time.Millisecond
	// StallLateness is the lateness from which the node counts as having been paused. One wake-up adds at most that to the score.
	StallLateness = 100 * time.Millisecond
	// lagPeriod is the least time for which a late wake-up counts, and half of the longest.
	lagPeriod = time.Second
	// peerDelayLifetime spans several polls of an idle device, since an overloaded relay answers some of them promptly.
	peerDelayLifetime = 5 * IdlePollInterval
)
