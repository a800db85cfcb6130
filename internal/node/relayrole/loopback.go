package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/replication"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// loopbackBytesPerAdvance bounds the time that feeding the own inbox takes from other work.
const loopbackBytesPerAdvance = 128 << 10

// loopback attaches a relay's own inbox to its own server, with the same
// messages as a link would carry. It implements relay.Connection.
type loopback struct {
	host       engine.Host
	replicator *replication.Replicator
	server     *relay.Server
	session    *relay.Session

	toInbox, toServer queue.Queue[loopbackMessage]
	isAwake           [link.ClassCount]bool
	isClosed          bool
	// currentAt is the highest value that a session has reported.
	currentAt monotonic.Time
}

type loopbackMessage struct {
	data             []byte
	isChunk          bool
	transfer, offset uint64
}

func newLoopback(host engine.Host, replicator *replication.Replicator) *loopback {
	return &loopback{host: host, replicator: replicator, server: replicator.OwnServer()}
}

func (l *loopback) getCurrentAt() monotonic.Time {
	switch {
	case l.session == nil:
	case l.server.IsSiteHeld() && l.host.Config().Credentials.Certificate.Role == identity.Gateway:
		// A gateway does not move, and must stay ready so that a load balancer passes the operator's calls to it.
		l.currentAt = max(l.currentAt, l.session.GetCurrentAt())
	default:
		l.currentAt = max(l.currentAt, l.session.GetLeaseTime())
	}
	return l.currentAt
}

// IsLeaseDenied is false on a gateway, which does not move, and must stay ready for the operator's calls during an outage.
func (r *relayRole) IsLeaseDenied() bool {
	session := r.loopback.session
	return r.host.Config().Credentials.Certificate.Role != identity.Gateway && session != nil && session.GetLeaseTime() == 0
}

// isInboxCheckPending reports whether the relay still lacks the feed against which its own inbox must be checked before the adoption.
func (l *loopback) isInboxCheckPending(now monotonic.Time) bool {
	return l.host.IsAdoptionPending() && l.session == nil &&
		l.replicator.GetRelayAge(now, l.host.Config().Credentials.Certificate.Site) == wire.UnknownAge
}

// advance exchanges the queued messages and runs the inbox. It returns the next deadline.
func (l *loopback) advance(now monotonic.Time) monotonic.Time {
	inbox := l.host.Inbox()
	if l.isInboxCheckPending(now) {
		return inbox.Advance(now)
	}
	if l.session == nil {
		l.toInbox, l.toServer = queue.Queue[loopbackMessage]{}, queue.Queue[loopbackMessage]{}
		l.session = l.server.Open(l, l.host.Config().Credentials.Certificate.Index)
		inbox.SetStallReports(true)
		inbox.SetResultReports(true)
		inbox.Attach(now, func(data []byte, _ bool) {
			l.toServer.Push(loopbackMessage{data: slices.Clone(data)})
		})
	}
	hasWork := l.toServer.Len() > 0
	if err := l.exchangeMessages(now); err != nil {
		l.host.Config().Logger.Warn("reattaching the own inbox", "error", err)
		l.isClosed = true
	}
	if l.isClosed {
		inbox.Detach()
		l.session.Close()
		l.session, l.isClosed = nil, false
		return now
	}
	l.session.SetStorageFailed(inbox.IsStorageFailed())
	if inbox.HasLostSafety() {
		inbox.ExpireLostSafety(now, l.getCurrentAt())
	}
	deadline := inbox.Advance(now)
	if hasWork || l.toServer.Len() > 0 || !inbox.IsCongested() && slices.Contains(l.isAwake[:], true) {
		return now
	}
	return deadline
}

func (l *loopback) exchangeMessages(now monotonic.Time) error {
	for l.toServer.Len() > 0 {
		next := l.toServer.Pop()
		if err := l.session.HandleMessage(now, next.data); err != nil {
			return err
		}
	}
	inbox := l.host.Inbox()
	for budget := loopbackBytesPerAdvance; l.toInbox.Len() > 0 || budget > 0 && !inbox.IsCongested() && l.produceMessage(now); {
		next := l.toInbox.Pop()
		budget -= len(next.data)
		if next.isChunk {
			inbox.HandleChunk(now, next.transfer, next.offset, next.data)
		} else if err := inbox.HandleMessage(now, next.data); err != nil {
			return err
		}
	}
	return nil
}

// produceMessage asks the session for one message of the most urgent class that has one.
func (l *loopback) produceMessage(now monotonic.Time) bool {
	for class := range link.ClassCount {
		if l.isAwake[class] && l.session.Produce(now, class) {
			return true
		}
		l.isAwake[class] = false
	}
	return false
}

func (l *loopback) Send(_ link.Class, parts ...[]byte) {
	l.toInbox.Push(loopbackMessage{data: slices.Concat(parts...)})
}

func (l *loopback) SendQuietly(class link.Class, parts ...[]byte) { l.Send(class, parts...) }

func (l *loopback) SendChunk(_ link.Class, transfer, offset uint64, data []byte) {
	l.toInbox.Push(loopbackMessage{data: data, isChunk: true, transfer: transfer, offset: offset})
}

func (l *loopback) Wake(class link.Class) { l.isAwake[class] = true }

func (l *loopback) Capabilities() *identity.Capabilities { return &l.host.Config().Capabilities }

func (l *loopback) Format() message.Format { return l.host.Config().Capabilities.MaxFormat }

func (l *loopback) IsResponsive() bool { return true }

// IsWindowLimited implements relay.Connection.
func (*loopback) IsWindowLimited() bool { return false }

func (l *loopback) Close(monotonic.Time, string) { l.isClosed = true }

// SetPatchLate implements relay.Connection.
func (*loopback) SetPatchLate(bool) {}
