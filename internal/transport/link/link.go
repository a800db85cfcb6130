package link

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
	"github.com/kernwick/kernwick/internal/transport/link/stream"
)

const (
	// maxBacklogFactor bounds a class's unacknowledged messages, as a multiple of the largest message.
	maxBacklogFactor = 8
	// maxNoteKindCount bounds the distinct first bytes of the notes on one link.
	maxNoteKindCount = 16
)

type linkState uint8

const (
	// stateHalfOpen is the responder's state until the first packet arrives.
	stateHalfOpen linkState = iota
	stateEstablished
	// stateClosed lasts until the peer's credit is released.
	stateClosed
	stateDiscarded
)

// Link is an authenticated connection to one peer. After it closes, its methods do nothing.
type Link struct {
	endpoint *Endpoint
	peer     *peer
	remote   *handshake.Peer
	session  *handshake.Session
	// packetLimit is the packet number at which the session's key is exhausted.
	packetLimit uint64
	id          handshake.ConnectionID
	state       linkState
	isDialer    bool
	isTouched   bool
	isTraced    bool
	// isReset is set from a stateless reset until the next new acknowledgement.
	isReset   bool
	createdAt monotonic.Time
	timer     timer
	// ownNotAfter is the expiry of the certificate that this node presented.
	ownNotAfter int64
	// requestKey and reply belong to a responder.
	requestKey handshake.RequestKey
	reply      []byte
	// ownInterest and peerInterest are odd while that side needs the link.
	ownInterest, peerInterest uint64
	// failure is an error of Send. It closes the link at the next Flush.
	failure     error
	closeReason string

	path   path
	search pathSearch

	// Receiving.
	account        *credit.Account
	received       recovery.Received
	receivers      [laneCount]stream.Receiver
	limits         stream.Limits
	lastReceivedAt monotonic.Time
	// ackDueAt is when an acknowledgement must be sent, or Never.
	ackDueAt monotonic.Time
	// isAckPinned makes DeferAck do nothing until the next acknowledgement is sent.
	isAckPinned bool
	// isAckAwaited means that the peer's window may depend on the next acknowledgement.
	isAckAwaited bool

	// Sending.
	lanes [laneCount]lane
	// promotedRunLength counts the Promoted packets since the last Normal one.
	promotedRunLength int
	notes             []note
	// pending holds the kinds of frames, other than data and notes, that wait for a packet.
	pending   frame.Set
	allowance credit.Allowance
	// pacer spreads data that is not urgent at the peer's advertised rate.
	pacer credit.Bucket
	// burstBytes counts the Normal datagrams since that lane last had no more data.
	burstBytes int
	patchPacing
	delayWindow recovery.DelayWindow
	size        recovery.DatagramSize
	// resumeAt is when a bucket that blocked a packet has refilled, or Never.
	resumeAt          monotonic.Time
	blockedReportedAt monotonic.Time

	flight flight
	rtt    recovery.RTT
	liveness
}

// lane is the sending side of one class, or of the tunnel stream.
type lane struct {
	messages stream.Sender
	// lostChunks are sent before chunks. chunkBytes sums the data of both.
	chunks, lostChunks queue.Queue[chunk]
	chunkBytes         int
	// copyCount is how many more times the stream data that was last sent is repeated.
	copyCount int
	// hasWakingData means that some unsent message is not from SendQuietly. sentEnd is the first offset that was never sent.
	hasWakingData bool
	sentEnd       uint64
	// isAwake is true from Wake until Produce returns false.
	isAwake bool
	// wasBlocked is true if the lane's last turn ended before its data did.
	wasBlocked bool
	// isReady is true while the link is in the endpoint's queue for this lane.
	isReady bool
}

func (l *lane) getQueuedBytes() int {
	return l.messages.UnsentBytes() + l.messages.ResendBytes() + l.chunkBytes
}

func (l *lane) hasData() bool { return l.isAwake || l.getQueuedBytes() > 0 }

type chunk struct {
	transfer, offset uint64
	data             []byte
}

// note is the latest note with one first byte. Its buffer is reused.
type note struct {
	data     []byte
	mode     NoteMode
	isUnsent bool
}

// NoteMode says when a note is sent, and whether it is acknowledged at once.
type NoteMode uint8

const (
	// NotePlain is sent at once.
	NotePlain NoteMode = iota
	// NoteEliciting is sent at once, and also probes the peer.
	NoteEliciting
	// NoteDeferred waits for a packet that is sent for another reason.
	NoteDeferred
)

// Peer returns the peer's verified certificate.
func (l *Link) Peer() *identity.Certificate { return &l.remote.Certificate }

// Capabilities returns what the peer advertised.
func (l *Link) Capabilities() *identity.Capabilities { return &l.remote.Capabilities }

// Format returns the highest wire format of both nodes.
func (l *Link) Format() message.Format {
	return min(l.remote.Capabilities.MaxFormat, l.endpoint.local.Capabilities.MaxFormat)
}

// IsResponsive is false while the peer has acknowledged nothing for several probe timeouts, and after the link closes.
func (l *Link) IsResponsive() bool { return l.state == stateEstablished && !l.isSilent }

// CreatedAt returns the time of the handshake.
func (l *Link) CreatedAt() monotonic.Time { return l.createdAt }

// IsBusy reports whether the peer sends as much as its grant allows.
func (l *Link) IsBusy() bool { return l.account.IsBusy() }

// RTT returns the smoothed round-trip time.
func (l *Link) RTT() time.Duration { return l.rtt.Smoothed() }

// LatestRTT returns the last sample of the round-trip time.
func (l *Link) LatestRTT() time.Duration { return l.rtt.Latest() }

// BaseRTT returns the round-trip time with empty queues.
func (l *Link) BaseRTT() time.Duration { return l.rtt.Base() }

// QueueingDelay returns by how much both the last and the smoothed round-trip time exceed the base.
func (l *Link) QueueingDelay() time.Duration {
	return min(l.rtt.Smoothed(), l.rtt.Latest()) - l.rtt.Base()
}

// CanDeferAnswer reports, during HandleNote, whether the note came with stream data and its sender waits for no packet.
func (l *Link) CanDeferAnswer() bool {
	return l.endpoint.incoming.Kinds.Has(frame.Stream) && l.ackDueAt == monotonic.Never
}

// QueuedBytes returns the message and chunk bytes of class that wait for transmission or retransmission.
func (l *Link) QueuedBytes(class Class) int { return l.lanes[class].getQueuedBytes() }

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

// SendNote copies an unreliable note of 1 to MaxNoteBytes bytes. It replaces an
// unsent note with the same first byte.
func (l *Link) SendNote(data []byte, mode NoteMode) {
	if l.state != stateEstablished {
		return
	}
	if len(data) == 0 || len(data) > MaxNoteBytes {
		l.recordFailure(fmt.Errorf("note of %d bytes must have 1 to %d", len(data), MaxNoteBytes))
		return
	}
	index := 0
	for index < len(l.notes) && l.notes[index].data[0] != data[0] {
		index++
	}
	if index == maxNoteKindCount {
		l.recordFailure(fmt.Errorf("note with first byte %d exceeds the limit of %d kinds", data[0], maxNoteKindCount))
		return
	}
	if index == len(l.notes) {
		l.notes = append(l.notes, note{})
	}
	l.notes[index] = note{data: append(l.notes[index].data[:0], data...), mode: mode, isUnsent: true}
	l.scheduleFlush()
}

// Wake asks for calls of Handler.Produce whenever class can send, until one returns false.
func (l *Link) Wake(class Class) {
	if l.state == stateEstablished {
		l.lanes[class].isAwake = true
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
