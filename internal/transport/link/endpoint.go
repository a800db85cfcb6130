package link

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// Endpoint holds all links of one node. It is not safe for concurrent use.
type Endpoint struct {
	self     *identity.Certificate
	local    handshake.Local
	handler  Handler
	logger   *slog.Logger
	random   *rand.Rand
	counters Counters
	isClosed bool

	peers     map[string]*peer
	baselines baselines
	// incompatiblePeers is by name.
	incompatiblePeers map[string]incompatiblePeer
	// links holds half-open and closed links too, until their credit is released.
	links map[handshake.ConnectionID]*Link
	dials map[handshake.ConnectionID]*peer
	// requests finds the link that a repeated handshake request has already created.
	requests map[handshake.RequestKey]*Link
	// gateways lists the established links that can carry tunnels.
	gateways []*Link
	// answerRequest, checkCongestion, checkThrottle and grantPatchQuantum are nil until AcceptLinks.
	answerRequest                  func(now monotonic.Time, source path, data []byte)
	checkCongestion, checkThrottle func(now monotonic.Time)
	grantPatchQuantum              func(now monotonic.Time) (deadline monotonic.Time)
	// replyForwarder is nil except on a gateway.
	replyForwarder replyForwarding

	budget *credit.Budget
	// handshakeTokens limits the requests that a leaf sends and that a relay answers.
	handshakeTokens credit.Bucket
	// ignoresLeafRequests is set by IgnoreLeafRequests.
	ignoresLeafRequests bool
	// heardAt is when the node started, or last received a packet on a link.
	heardAt     monotonic.Time
	outageTimer monotonic.PeriodicTimer
	answered    answeredInitiators
	resets      resets
	replaced    replacedLinks
	egress      credit.Bucket
	bulk        bulkLimits
	// dialError is the last failure of a handshake that this node started, until one succeeds.
	dialError error
	// certificateCheckAt and expiryLogAt are the earliest times of the next check and of the next warning.
	certificateCheckAt, expiryLogAt monotonic.Time

	timers timerHeap
	// ready holds, for each lane, the links that may be able to send on it.
	ready [laneCount]queue.Queue[*Link]
	// isBacklogNext means that normal data has had a turn since bulk data last had one.
	isBacklogNext bool
	quota         quotaState
	// touched holds the links whose signals and timer must be examined by Flush.
	touched queue.Queue[*Link]
	// unreported holds the closed links that have not had HandleDown.
	unreported queue.Queue[*Link]
	// deadline is the last result of Flush.
	deadline    monotonic.Time
	lag         health.LocalLag
	congestion  health.LocalCongestion
	throttle    throttleDetector
	nextAlertAt monotonic.Time

	output output
	// replies holds handshake replies until the next Flush.
	replies []datagram.Datagram
	// tunnelled holds datagrams that came out of a tunnel until their carrier is processed.
	tunnelled queue.Queue[tunnelledDatagram]
	// incoming and outgoingAck are scratch space.
	incoming    frame.Packet
	outgoingAck frame.Acknowledgement
}

// NewEndpoint returns an endpoint without links. config.Capabilities must have a
// positive rate and a buffer of at least credit.MinBufferBytes.
func NewEndpoint(now monotonic.Time, config Config) *Endpoint {
	bufferBytes, rate := int64(config.Capabilities.BufferBytes), int64(config.Capabilities.BytesPerSecond)
	e := &Endpoint{
		self: &config.Credentials.Certificate,
		local: handshake.Local{
			Credentials: config.Credentials, Capabilities: &config.Capabilities, Random: config.Random, WallTime: config.WallTime,
			Protocol: wire.RelayProtocol, ListDelegations: config.ListDelegations,
		},
		handler:   config.Handler,
		logger:    cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		random:    rand.New(config.Random),
		peers:     map[string]*peer{},
		links:     map[handshake.ConnectionID]*Link{},
		dials:     map[handshake.ConnectionID]*peer{},
		requests:  map[handshake.RequestKey]*Link{},
		egress:    credit.NewBucket(now, rate, max(scaleRate(rate, egressBurst), 4*recovery.V1DatagramBytes)),
		deadline:  monotonic.Never,
		baselines: baselines{},
		quota:     quotaState{LeafQuota: unlimitedQuota},
		resets:    resets{links: map[handshake.ConnectionID]*Link{}},
	}
	e.incompatiblePeers = map[string]incompatiblePeer{}
	e.heardAt = now
	e.bulk.leafProbeClock.GetWallTime, e.bulk.relayProbeClock.GetWallTime = config.WallTime, config.WallTime
	if e.self.Role == identity.Leaf {
		e.budget = credit.NewLeafBudget(now, bufferBytes, rate)
		e.handshakeTokens = credit.NewBucket(now, leafRequestsPerSecond, leafRequestBurst)
	} else {
		e.budget = credit.NewRelayBudget(now, bufferBytes, rate)
		e.handshakeTokens = credit.NewBucket(now, relayRepliesPerSecond, relayReplyBurst)
	}
	return e
}

// DialError returns why the last handshake that this node started was rejected, or nil if one has succeeded since.
func (e *Endpoint) DialError() error { return e.dialError }

// scaleRate returns the bytes that pass in duration.
func scaleRate(bytesPerSecond int64, duration time.Duration) int64 {
	return int64(float64(bytesPerSecond) * duration.Seconds())
}

// IsHandshake reports whether data is a handshake request or reply rather than a packet of a link.
func IsHandshake(data []byte) bool {
	return len(data) > 0 && (data[0] == handshake.TypeRequest || data[0] == handshake.TypeReply || data[0] == handshake.TypeForwardedReply)
}

// HandleDatagram processes one received datagram. It may overwrite the data, and retains none of it.
func (e *Endpoint) HandleDatagram(now monotonic.Time, received datagram.Datagram) {
	e.counters.ReceivedBytes += uint64(len(received.Data))
	e.dispatchDatagram(now, path{address: received.Address}, received.Data)
	for e.tunnelled.Len() > 0 {
		inner := e.tunnelled.Pop()
		e.dispatchDatagram(now, path{via: inner.via}, inner.data)
	}
}

func (e *Endpoint) dispatchDatagram(now monotonic.Time, source path, data []byte) {
	e.reportClosedLinks(now)
	switch {
	case len(data) < handshake.HeaderBytes+handshake.TagBytes:
		e.countDrop(DropMalformed)
	case data[0] == handshake.TypePacket:
		if link := e.links[handshake.GetConnectionID(data)]; link != nil {
			link.handlePacket(now, source, data)
		} else {
			e.handleUnknownPacket(now, source, data)
		}
	case data[0] == handshake.TypeRequest && len(data) >= handshake.MinRequestBytes:
		if e.answerRequest == nil {
			e.countDrop(DropRejected)
		} else {
			e.answerRequest(now, source, data)
		}
	case data[0] == handshake.TypeReply:
		e.handleReply(now, source, data)
	case data[0] == handshake.TypeForwardedReply && e.replyForwarder != nil:
		e.replyForwarder.forwardReply(now, source, data)
	default:
		e.countDrop(DropMalformed)
	}
}

func (e *Endpoint) countDrop(reason DropReason) { e.counters.Drops[reason]++ }

// Connect keeps a link to the node name: it dials address, and dials again with
// backoff whenever there is no link, until Disconnect. It is idempotent.
func (e *Endpoint) Connect(now monotonic.Time, name string, address netip.AddrPort) {
	if e.isClosed || name == e.self.Name {
		return
	}
	p := e.ensurePeer(name)
	p.isRequested, p.address = true, address
	p.reconcileState(now)
}

// Disconnect undoes Connect. The link closes once the peer does not need it either.
func (e *Endpoint) Disconnect(now monotonic.Time, name string) {
	if p := e.peers[name]; p != nil {
		p.isRequested = false
		p.reconcileState(now)
	}
}

// Find returns the established link to the node name, whoever dialed it, or nil.
func (e *Endpoint) Find(name string) *Link {
	if p := e.peers[name]; p != nil {
		return p.link
	}
	return nil
}

// Counters returns the current totals.
func (e *Endpoint) Counters() Counters { return e.counters }

// Close closes every link and accepts no new one. The next Flush notifies the peers.
func (e *Endpoint) Close(now monotonic.Time) {
	e.isClosed = true
	for _, name := range slices.Sorted(maps.Keys(e.peers)) {
		p := e.peers[name]
		if p.accepting != nil {
			p.accepting.discardState(now)
		}
		if p.link != nil {
			p.link.Close(now, "node is stopping")
		}
		p.reconcileState(now)
	}
}

func (e *Endpoint) allocateID() handshake.ConnectionID {
	for {
		if id := handshake.ConnectionID(e.random.Uint32()); e.links[id] == nil && e.dials[id] == nil {
			return id
		}
	}
}
