package transfer

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/forwarding"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// referral is the position of a pull in the forwarding tree of its payload.
type referral struct {
	tracker *link.Link
	// gateway is empty if the pull uses its ordinary sources.
	gateway     string
	dialSet     dial.Set
	referredAt  monotonic.Time
	reportTimer monotonic.PeriodicTimer
	progress    byteProgress
}

// isReferred reports whether the only source of the pull is a gateway that its tracker has named.
func (p *pull) isReferred() bool { return p.referral != nil && p.referral.gateway != "" }

// acceptsReferral reports whether the source of current may send it to a third site.
func (p *Payloads) acceptsReferral(current *pull) bool {
	key, source := current.need.Key, current.source.Peer()
	return p.config.Gateways != nil && current.referral == nil && !current.ignoresReferrals && forwarding.IsForwarded(current.need.Class, current.blob.Size()) &&
		key.Site == p.config.Site && key.Origin != key.Site && source.Site != p.config.Site && source.Role == identity.Gateway
}

// referPull adds a pull to the forwarding tree of its payload, and reports whether another site serves it.
func (u *Uploads) referPull(now monotonic.Time, from *link.Link, request wire.Pull) bool {
	blob := u.payloads.config.Store.Find(request.Digest)
	if len(request.Ranges) == 0 || !u.canServe(blob) || !forwarding.IsForwarded(link.Class(request.Class), blob.Size()) || from.Peer().Role != identity.Gateway {
		return false
	}
	storedBytes := blob.Size()
	for _, byteRange := range request.Ranges {
		storedBytes -= min(byteRange.End-byteRange.Start, storedBytes)
	}
	return !u.payloads.tracker.HandlePull(now, from, request.Digest, blob.Size(), storedBytes)
}

// handleProgress processes the report of a gateway to which this one has sent a Referral.
func (p *Payloads) handleProgress(now monotonic.Time, from *link.Link, progress wire.PullProgress) {
	if blob := p.config.Store.Find(progress.Digest); blob != nil && forwarding.IsForwarded(link.Bulk, blob.Size()) && from.Peer().Role == identity.Gateway {
		p.tracker.HandleProgress(now, from, progress, blob.Size())
	}
}

// handleReferral changes the source of a pull. The pull keeps an earlier source that sends until the link to the new one is up.
func (p *Payloads) handleReferral(now monotonic.Time, from *link.Link, received wire.Referral) {
	blob := p.config.Store.Find(received.Digest)
	current := p.pulls[blob]
	switch {
	case current == nil:
		if blob != nil && blob.IsComplete() {
			from.Send(link.Control, p.getProgress(blob).Append(nil))
		}
		return
	case current.source == from && p.acceptsReferral(current):
		current.referral = &referral{tracker: from, progress: byteProgress{changedAt: now}}
		if received.Gateway == "" {
			return
		}
		p.cancelRequest(current)
	case current.referral == nil || current.referral.tracker != from:
		return
	}
	current.referral.gateway, current.referral.referredAt = received.Gateway, now
	p.config.Gateways.Dial(now, &current.referral.dialSet, received.Gateway)
	if !current.isReferred() || p.config.Gateways.FindUsable(received.Gateway) != nil {
		p.requestMissingRanges(now, current)
	}
}

// tickReferral reports the progress of a pull that has a referral, and reports whether it still is referred.
func (p *Payloads) tickReferral(now monotonic.Time, current *pull) bool {
	state := current.referral
	progress := p.getProgress(current.blob)
	state.progress.update(now, current.blob)
	isStalled := false
	if current.isReferred() {
		switch source := p.config.Gateways.FindUsable(state.gateway); {
		case source == nil && now.Sub(state.referredAt) > dialTimeout+dialRoundTripCount*state.tracker.BaseRTT(),
			source != nil && (source.UsesTunnel() || source == current.source && current.isRejected): // A tunnel would load a third site.
			progress.LostGateway = state.gateway
		case source != nil && (source != current.source || current.isStalled(now)):
			p.requestMissingRanges(now, current) // After a stall, this repeats the bytes that the store has dropped.
		}
		isStalled = now.Sub(max(state.progress.changedAt, current.flowProgressAt)) > referralTimeout
	}
	// Without its tracker, a pull keeps a source that sends.
	needsTracker := !current.isReferred() || progress.LostGateway != "" || now.Sub(state.progress.changedAt) > stallTimeout
	if isStalled || needsTracker && !isUsable(state.tracker) {
		wasReferred := current.isReferred()
		current.ignoresReferrals = isStalled && isUsable(state.tracker)
		p.endReferral(current)
		if wasReferred {
			p.requestMissingRanges(now, current)
		}
		return false
	}
	if state.reportTimer.IsDue(now, forwarding.ReportInterval) {
		state.tracker.Send(link.Control, progress.Append(nil))
	}
	return current.isReferred()
}

func (p *Payloads) getProgress(blob *payload.Blob) wire.PullProgress {
	return wire.PullProgress{Digest: blob.Digest(), StoredBytes: blob.Size() - blob.MissingBytes(), WANBytes: p.counters.DistinctWANBytes}
}

// endReferral tells the tracker of a complete pull that this gateway can serve others.
func (p *Payloads) endReferral(current *pull) {
	if state := current.referral; state != nil {
		if current.blob.IsComplete() {
			state.tracker.Send(link.Control, p.getProgress(current.blob).Append(nil))
		}
		current.referral, p.endedReferrals = nil, append(p.endedReferrals, state)
	}
}

func (p *Payloads) closeEndedReferrals(now monotonic.Time) {
	p.endedReferrals = slices.DeleteFunc(p.endedReferrals, func(ended *referral) bool {
		isIdle := now.Sub(ended.progress.changedAt) > linkIdleTimeout
		if isIdle {
			p.config.Gateways.Dial(now, &ended.dialSet, "")
		}
		return isIdle
	})
}

// Gateways links this gateway to those of other sites.
type Gateways struct {
	*dial.Pool
	// ListTargets returns the addresses of those names that are gateways.
	ListTargets func(names []string) []dial.Target
}

// Dial makes the gateway called name the content of set. An empty or unknown name empties it.
func (g *Gateways) Dial(now monotonic.Time, set *dial.Set, name string) {
	g.Update(now, set, g.ListTargets([]string{name}))
}
