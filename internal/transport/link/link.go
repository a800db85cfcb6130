package link

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

const (
	// maxBacklogFactor bounds a class's unacknowledged messages, as a multiple of the largest message.
	maxBacklogFactor = 8
)

// Link is an authenticated connection to one peer. After it closes, its methods do nothing.
type Link struct {
	endpoint *Endpoint
	peer     *peer
	session  *handshake.Session
	// packetLimit is the packet number at which the session's key is exhausted.
	packetLimit uint64
	id          handshake.ConnectionID
	isDialer    bool
	isTouched   bool
	// isOvertaken describes the packet that was received last.
	isOvertaken bool
	// isReset is set from a stateless reset until the next new acknowledgement.
	isReset   bool
	createdAt monotonic.Time
	timer     timer
	// ownCredentials are those that this node had in the handshake.
	ownCredentials *identity.Credentials
	// requestKey and reply belong to a responder.
	requestKey handshake.RequestKey
	reply      []byte
	// peerInterest is odd while the peer needs the link.
	peerInterest uint64
	// handleLatePacket is the argument of SetLatePacketHandler, or nil.
	handleLatePacket func()
	// failure is an error of Send. It closes the link at the next Flush.
	failure          error
	closeReason      string
	throttleEvidence throttleEvidence
	unordered        unorderedMessages
	patch            patchFlow

	// Each part uses only parts that precede it. None refers to the Link or the Endpoint, or calls the Handler.
	connection
	receiver
	sender
	liveness
	bulkPacing
	admission
	packetBuilder
	search pathSearch
	tracer
}

// IsResponsive is false while the peer has acknowledged nothing for several probe timeouts, and after the link closes.
func (l *Link) IsResponsive() bool { return l.state == stateEstablished && !l.isSilent }

// CreatedAt returns the time of the handshake.
func (l *Link) CreatedAt() monotonic.Time { return l.createdAt }

// CanDeferAnswer reports, during HandleNote, whether the note came with stream data and its sender waits for no packet.
func (l *Link) CanDeferAnswer() bool {
	return l.endpoint.incoming.Kinds.Has(frame.Stream) && l.ackDueAt == monotonic.Never
}

// Send copies one message, the concatenation of parts. The link closes if the message
// exceeds the size limit, or if the class's unacknowledged messages exceed 8 times that limit.
func (l *Link) Send(class Class, parts ...[]byte) {
	if l.state != stateEstablished || l.failure != nil {
		return
	}
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	messages, limit := &l.lanes[class].messages, l.limits.MessageBytes
	switch {
	case size > limit:
		l.recordFailure(fmt.Errorf("message of %d bytes exceeds the limit of %d", size, limit))
	case messages.BufferedBytes()+size > maxBacklogFactor*limit:
		l.recordFailure(fmt.Errorf("backlog of class %d exceeds the limit of %d bytes", class, maxBacklogFactor*limit))
	default:
		messages.Write(size, parts...)
		l.lanes[class].hasWakingData = true
		if size > 0 {
			l.traceMessage("queued message", class, parts[0], size)
		}
		l.scheduleLane(class)
	}
}

// SendChunk sends the bytes at offset of a transfer, cut to fit datagrams. The
// link retains data until it is acknowledged, so the caller must not modify it.
// Callers bound the queue by sending from Handler.Produce.
func (l *Link) SendChunk(class Class, transfer, offset uint64, data []byte) {
	if l.state == stateEstablished && len(data) > 0 {
		l.lanes[class].chunks.Push(chunk{transfer: transfer, offset: offset, data: data})
		l.lanes[class].chunkBytes += len(data)
		l.scheduleLane(class)
	}
}

// Wake asks for calls of Handler.Produce whenever class can send, until one returns false.
func (l *Link) Wake(class Class) {
	if l.state == stateEstablished {
		l.lanes[class].isAwake = true
		l.patch.hasNewData = l.patch.hasNewData || class == Bulk && l.lanes[Bulk].chunkBytes > 0
		l.scheduleLane(class)
	}
}

// SetKeepalive sends a probe whenever nothing that elicits an acknowledgement was
// sent for interval. With 0, the link probes only when its lease needs it.
func (l *Link) SetKeepalive(interval time.Duration) {
	l.keepalive = interval
	l.scheduleFlush()
}

// SetPreferred gives the peer most of a leaf's receive buffer and rate. On a relay it has no effect.
func (l *Link) SetPreferred(isPreferred bool) {
	if l.state == stateEstablished {
		l.endpoint.budget.SetPreferred(l.account, isPreferred)
	}
}

// Close discards unacknowledged data and tells the peer the reason. The next Flush
// calls HandleDown. If Connect is in force, the endpoint dials again.
func (l *Link) Close(now monotonic.Time, reason string) {
	if l.state == stateEstablished {
		l.shutDown(now, reason)
		l.pending = frame.Close
	}
}

func (l *Link) recordFailure(err error) {
	l.failure = err
	l.scheduleFlush()
}
