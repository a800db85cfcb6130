package link

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	// tunnelLane is the stream that carries the datagrams of other links. The handler never sees it.
	tunnelLane = ClassCount
	laneCount  = frame.StreamCount

	// burstDatagramCount is the most that one link sends before the next has its turn.
	burstDatagramCount = 16
	// maxRunLength is the number of packets after which a class that yields gives one to the next class.
	maxRunLength = 2
	// maxFlushDatagramCount and maxFlushTurnCount bound one Flush, so that input is not kept waiting.
	maxFlushDatagramCount = 256
	maxFlushTurnCount     = 4096
)

// laneOrder lists the lanes by priority. A tunnel may carry safety data, and its inner link paces the rest.
var laneOrder = [laneCount]Class{Control, Safety, tunnelLane, Promoted, Normal, Bulk}

func (c Class) getTier() credit.Tier {
	if c <= Safety || c == tunnelLane {
		return credit.Urgent
	}
	return credit.Ordinary
}

func (c Class) isDelayLimited() bool { return c == Promoted || c == Bulk }

// output holds the result of one Flush.
type output struct {
	datagrams []datagram.Datagram
	// arena holds the data of the packets in datagrams.
	arena []byte
}

// reserveBuffer returns an empty slice with the capacity for a datagram of size bytes.
func (o *output) reserveBuffer(size int) []byte {
	if cap(o.arena)-len(o.arena) < size {
		o.arena = make([]byte, 0, 2*cap(o.arena)+size) // Earlier datagrams keep the old array.
	}
	return o.arena[len(o.arena):]
}

// commitReservation protects the first size bytes of the last reservation until the next Flush.
func (o *output) commitReservation(size int) { o.arena = o.arena[:len(o.arena)+size] }

// emitDatagram returns a pointer that is valid until the next call.
func (e *Endpoint) emitDatagram(address netip.AddrPort, data []byte) *datagram.Datagram {
	e.counters.SentDatagrams++
	e.counters.SentBytes += uint64(len(data))
	e.output.datagrams = append(e.output.datagrams, datagram.Datagram{Address: address, Data: data})
	return &e.output.datagrams[len(e.output.datagrams)-1]
}

// Flush runs the expired timers and returns the datagrams to send at once, which
// are valid until the next Flush. It must be called after every other call, and at deadline.
func (e *Endpoint) Flush(now monotonic.Time) (datagrams []datagram.Datagram, deadline monotonic.Time) {
	e.output = output{datagrams: e.output.datagrams[:0], arena: e.output.arena[:0]}
	for _, reply := range e.replies {
		e.emitDatagram(reply.Address, reply.Data)
	}
	e.replies = e.replies[:0]
	if e.deadline != 0 {
		e.lag.RecordLateness(now, now.Sub(e.deadline))
	}
	e.timers.expireTimers(now)
	e.checkCertificates(now)
	e.replaced.removeExpired(now)
	if e.checkThrottle != nil {
		e.checkThrottle(now)
	}
	for isFirst := true; isFirst || e.touched.Len() > 0; isFirst = false {
		e.reportClosedLinks(now)
		e.budget.Advance(now)
		deadline = e.sendReadyLanes(now)
		for range e.touched.Len() {
			link := e.touched.Pop()
			link.isTouched = false
			link.finishFlush(now)
		}
		if deadline <= now {
			break
		}
	}
	if e.quota.finishFlush(now, deadline > now) {
		deadline = now
	}
	e.deadline = max(min(deadline, e.timers.getDeadline(), e.budget.GetDeadline()), now)
	return e.output.datagrams, e.deadline
}

// sendReadyLanes serves lanes by strict priority and links in rotation. It returns when it must be called again.
func (e *Endpoint) sendReadyLanes(now monotonic.Time) monotonic.Time {
	for range maxFlushTurnCount {
		class, isFound := e.findReadyLane()
		switch {
		case !isFound && e.grantPatchQuantum == nil:
			return monotonic.Never
		case !isFound:
			if deadline := e.grantPatchQuantum(now); deadline > now {
				return deadline
			}
			continue
		case len(e.output.datagrams) >= maxFlushDatagramCount:
			return now
		case class.getTier() == credit.Ordinary && e.egress.Level(now) <= 0:
			return e.egress.FindRefillTime(e.egress.Capacity() / 2)
		}
		link, firstIndex := e.getReadyQueue(class).Pop(), len(e.output.datagrams)
		if link.usesQuota(class) && *e.quota.getDatagramCount(class) <= 0 {
			e.quota.postponed[class].Push(link)
			continue
		}
		if class == Bulk && e.isNormalPostponed() && link.lanes[Normal].isReady {
			link.sendBurst(now, Normal) // The backlog's turn must not take the tokens of the same leaf's live data.
		}
		e.isBacklogNext = class == Normal || e.isBacklogNext && class != Bulk
		maySendMore := link.sendBurst(now, class)
		if link.usesQuota(class) {
			*e.quota.getDatagramCount(class) -= len(e.output.datagrams) - firstIndex
		}
		switch class {
		case Control:
			link.markQuietControlDatagrams(e.output.datagrams[firstIndex:])
		case Safety:
			link.markUrgentDatagrams(e.output.datagrams[firstIndex:])
		case Normal:
			link.markQuietDatagrams(now, e.output.datagrams[firstIndex:])
		default:
		}
		if maySendMore {
			e.ready[class].Push(link)
		} else {
			lane := &link.lanes[class]
			lane.isReady, lane.wasBlocked = false, lane.hasData()
		}
		link.scheduleFlush()
	}
	return now
}

// findReadyLane lets backlogs alternate with normal data while CPU time is short. A live burst that waits only leaves later, but a leaf
// that catches up needs its whole rate, and loses each moment in which its link is not served.
func (e *Endpoint) findReadyLane() (Class, bool) {
	for _, class := range laneOrder {
		if class == Normal && e.isBacklogNext && e.isNormalPostponed() && e.hasReadyBacklog() {
			return Bulk, true
		}
		if e.getReadyQueue(class).Len() > 0 {
			return class, true
		}
	}
	return 0, false
}

func (e *Endpoint) isNormalPostponed() bool { return e.quota.postponed[Normal].Len() > 0 }

func (e *Endpoint) hasReadyBacklog() bool {
	ready := e.getReadyQueue(Bulk).Items()
	return len(ready) > 0 && carriesBacklog(ready[0])
}

// mustYield reports whether the next class has its turn. A promoted patch would otherwise block the
// normal messages of every other sender, and the Raft log for a returning voter the feeds of its devices.
func (s *sender) mustYield(class Class) bool {
	return (class == Promoted || class == Control && !s.connection.hasLeaf()) && s.lanes[class].runLength >= maxRunLength &&
		s.lanes[class+1].hasData()
}

// sendBurst takes one turn, and reports whether the lane may be able to send more.
func (l *Link) sendBurst(now monotonic.Time, class Class) bool {
	for range burstDatagramCount {
		if l.mustYield(class) && l.sendData(now, class+1) {
			continue
		}
		if !l.sendData(now, class) {
			return false
		}
		if class.getTier() == credit.Ordinary && l.endpoint.egress.Level(now) <= 0 {
			break
		}
	}
	return true
}

// scheduleFlush makes the next Flush call finishFlush.
func (l *Link) scheduleFlush() {
	if !l.isTouched {
		l.isTouched = true
		l.endpoint.touched.Push(l)
	}
}

func (l *Link) scheduleLane(class Class) {
	if lane := &l.lanes[class]; !lane.isReady {
		lane.isReady = true
		l.endpoint.ready[class].Push(l)
	}
	l.scheduleFlush()
}

// scheduleLanes retries the lanes that were blocked.
func (l *Link) scheduleLanes() {
	for class := range Class(laneCount) {
		if l.lanes[class].hasData() {
			l.scheduleLane(class)
		}
	}
}
