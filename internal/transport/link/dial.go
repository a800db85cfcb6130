package link

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

const (

	// A leaf sends at most 11 requests in one packet lifetime. Their replies fit its handshake reserve.
	leafRequestBurst      = 8
	leafRequestsPerSecond = 3
)

// dialer repeats handshake requests to one peer.
type dialer struct {
	timer timer
	// startedAt is 0 unless the dialer is running.
	startedAt monotonic.Time
	// backoff is the interval before the next request. It is reset by a link that lasts.
	backoff time.Duration
	// waitingSince is when a shared limit first postponed the next request, or 0.
	waitingSince monotonic.Time
	// firstRequestAt is when the first request since the reset of backoff was sent.
	firstRequestAt monotonic.Time

	attempt   *handshake.Attempt
	id        handshake.ConnectionID
	createdAt monotonic.Time
	// lastError keeps a persistent failure from being logged on every attempt.
	lastError string
}

func (d *dialer) canRepeatRequest(now monotonic.Time) bool {
	return d.attempt != nil && now.Sub(d.createdAt) <= requestRepeatPeriod
}

func (d *dialer) isFirstRequest() bool { return d.backoff <= minDialInterval }

// GetFirstRequestTime returns when the dial to name sent its first request, now while a rate limit postpones that, or 0.
func (e *Endpoint) GetFirstRequestTime(now monotonic.Time, name string) monotonic.Time {
	p := e.peers[name]
	switch {
	case p == nil:
		return 0
	case p.dialer.startedAt != 0 && p.dialer.waitingSince != 0 && p.dialer.isFirstRequest():
		return now
	}
	return p.dialer.firstRequestAt
}

func (p *peer) startDialing(now monotonic.Time) {
	if p.dialer.startedAt == 0 {
		p.dialer.startedAt = now
		p.scheduleRequest(now)
	}
}

func (p *peer) scheduleRequest(now monotonic.Time) {
	d := &p.dialer
	d.waitingSince = 0
	jitterFactor := 0.75 + p.endpoint.random.Float64()/2
	p.endpoint.timers.setDeadline(&d.timer, now.Add(time.Duration(float64(d.backoff)*jitterFactor)))
	d.backoff = min(max(2*d.backoff, minDialInterval), maxDialInterval)
}

func (p *peer) stopDialing() {
	p.dialer.startedAt = 0
	p.endpoint.timers.setDeadline(&p.dialer.timer, monotonic.Never)
	p.discardAttempt()
}

func (p *peer) discardAttempt() {
	if p.dialer.attempt != nil {
		delete(p.endpoint.dials, p.dialer.id)
		p.dialer.attempt = nil
	}
}

// HasLinkCredit is false while a leaf's buffer cannot take another link. Its dials then wait, since it would have to drop each reply.
func (e *Endpoint) HasLinkCredit() bool {
	return e.self.Role != identity.Leaf || e.budget.CanOpen(credit.RelayWeight)
}

func (p *peer) sendRequest(now monotonic.Time) {
	e, d := p.endpoint, &p.dialer
	if !p.isNeeded(now) {
		p.reconcileState(now)
		return
	}
	if !e.HasLinkCredit() {
		e.timers.setDeadline(&d.timer, now.Add(CreditPollInterval))
		return
	}
	if !p.waitForOutageTurn(now) || !p.takeRequestToken(now) {
		return
	}
	if d.isFirstRequest() {
		d.firstRequestAt = now
	}
	p.scheduleRequest(now)
	if !d.canRepeatRequest(now) {
		p.discardAttempt()
		id := e.allocateID()
		attempt, err := e.local.Initiate(id)
		if err != nil {
			p.logDialError(err)
			return
		}
		d.attempt, d.id, d.createdAt, e.dials[id] = attempt, id, now, p
	}
	e.emitDatagram(p.address, d.attempt.Datagram).IsFromDialer = true
	if p.isRequested {
		p.sendRequestThroughTunnels(now)
	}
}

// waitForOutageTurn spaces the requests of a leaf that has had no link for outageDuration,
// and those of a relay's dials that have lasted as long. It reports whether this one may be sent.
func (p *peer) waitForOutageTurn(now monotonic.Time) bool {
	e := p.endpoint
	since, interval := p.dialer.startedAt, relayOutageRequestInterval
	if e.self.Role == identity.Leaf {
		since, interval = e.heardAt, leafOutageRequestInterval
		// The leaf's own pause is no sign of an outage, and repeating a request costs no public-key operation.
		if p.dialer.canRepeatRequest(now) {
			since = max(since, e.lag.ResumedAt())
		}
	}
	if now.Sub(since) < outageDuration || e.outageTimer.IsDue(now, interval) {
		return true
	}
	p.waitForTurn(now, e.outageTimer.Deadline())
	return false
}

// takeRequestToken applies a leaf's rate limit. Repeated requests leave half of
// the burst to first ones, so that dead relays do not delay a dial to a live one.
func (p *peer) takeRequestToken(now monotonic.Time) bool {
	e := p.endpoint
	if e.self.Role != identity.Leaf {
		return true
	}
	requiredLevel := int64(1)
	if !p.dialer.isFirstRequest() {
		requiredLevel += leafRequestBurst / 2
	}
	if e.handshakeTokens.Level(now) < requiredLevel {
		p.waitForTurn(now, e.handshakeTokens.FindRefillTime(requiredLevel))
		return false
	}
	e.handshakeTokens.Take(now, 1)
	return true
}

// waitForTurn postpones a request that a shared limit allows at turnAt. The dial that has waited longest tries first.
func (p *peer) waitForTurn(now, turnAt monotonic.Time) {
	d := &p.dialer
	d.waitingSince = cmp.Or(d.waitingSince, now)
	delay := float64(minDialInterval) / (1 + turnAt.Sub(d.waitingSince).Seconds())
	p.endpoint.timers.setDeadline(&d.timer, turnAt.Add(time.Duration(delay)))
}

func (p *peer) logDialError(err error) {
	p.endpoint.dialError = err
	if text := err.Error(); text != p.dialer.lastError {
		p.dialer.lastError = text
		p.endpoint.logger.Warn("cannot connect", "peer", p.name, "address", p.address, "error", err)
	}
}

func (e *Endpoint) handleReply(now monotonic.Time, source path, data []byte) {
	p := e.dials[handshake.GetConnectionID(data)]
	if p == nil || now.Sub(p.dialer.createdAt) > replyTimeout {
		e.countDrop(DropUnknownConnection)
		return
	}
	accepted, err := p.dialer.attempt.Finish(data, p.name)
	if errors.Is(err, handshake.ErrUnauthenticated) {
		e.countDrop(DropUnauthenticated)
		return
	}
	isIncompatible := e.recordIncompatibility(now, err)
	if _, isRejected := errors.AsType[*handshake.RejectionError](err); err == nil || isRejected || isIncompatible {
		p.discardAttempt()
	}
	if err == nil {
		err = e.handler.Authorize(&accepted.Peer.Certificate)
	}
	if err != nil {
		e.countDrop(DropRejected)
		p.logDialError(err)
		return
	}
	if e.replyForwarder != nil && e.replyForwarder.isForwarded(source, p.name) {
		source.address = p.address
	}
	link := p.newLink(now, p.dialer.id, &accepted.Peer, source)
	if link == nil {
		e.countDrop(DropOverloaded)
		return
	}
	link.session, link.isDialer, link.keepalive = accepted.Session, true, defaultKeepalive
	link.leaseExpiresAt = p.dialer.createdAt.Add(credit.Lease)
	link.rtt = recovery.NewRTT(now.Sub(p.dialer.createdAt))
	link.allowance.Update(now, accepted.Grant)
	link.ownInterest = 1
	link.pending |= frame.Grant
	p.dialer.lastError, e.dialError = "", nil
	if e.self.Role == identity.Leaf && now.Sub(e.heardAt) >= outageDuration && link.Peer().Site != e.self.Site {
		e.repeatOtherDials(now, p)
	}
	link.markEstablished(now)
}

// repeatOtherDials follows the end of a leaf's outage if another site's gateway happened to have the first turn.
// That one must first copy the feeds, and the backoff would delay the leaf's own relays by up to maxDialInterval.
func (e *Endpoint) repeatOtherDials(now monotonic.Time, answered *peer) {
	e.heardAt = now
	for _, name := range slices.Sorted(maps.Keys(e.peers)) {
		if other := e.peers[name]; other != answered && other.dialer.startedAt != 0 {
			other.dialer.backoff = 0
			other.scheduleRequest(now)
		}
	}
}
