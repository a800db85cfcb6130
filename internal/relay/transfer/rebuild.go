package transfer

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

// rebuild stands in for the requests of a pull: the relay gets a delta, and applies it to a payload that it has.
type rebuild struct {
	pull  *pull
	delta *deltaState
	// filler is nil until the delta is complete.
	filler *payload.Filler
}

// SetBase names an earlier version of a retained blob. If the relay has that one when a pull of blob starts, it pulls only the difference.
func (p *Payloads) SetBase(blob *payload.Blob, base message.Digest) {
	if !blob.IsComplete() && p.pulls[blob] == nil && p.findCompleteBlob(base) != nil {
		p.bases[blob] = base
	}
}

// startRebuild applies to a new pull. Between the gateways of a site, the whole payload is faster if it is from that site.
// A pull of any other would stall while its source waits for the delta, and move to the WAN.
func (p *Payloads) startRebuild(now monotonic.Time, current *pull) {
	base, hasBase := p.bases[current.blob]
	if !hasBase {
		return
	}
	delete(p.bases, current.blob)
	need := Need{Key: current.need.Key, Class: current.need.Class, Source: current.need.Source}
	if !isUsable(need.Source) {
		need.Source = p.config.FindUpstream(need.Key)
	}
	if !isUsable(need.Source) || need.Source.JoinsLocalGateways() && need.Key.Origin == p.config.Site || current.blob.MissingBytes() <= current.blob.Size()/2 {
		return
	}
	if state := p.resolveDelta(now, wire.DeltaKey{Base: base, Target: current.blob.Digest()}, need); state != nil {
		current.rebuild = &rebuild{pull: current, delta: state}
		p.rebuilds = append(p.rebuilds, current.rebuild)
	}
}

// Close ends the rebuilds, which keep files open, and closes the store.
func (p *Payloads) Close() error {
	for _, running := range p.rebuilds {
		running.filler.Close()
	}
	return p.config.Store.Close()
}

func (p *Payloads) advanceRebuilds(now monotonic.Time) {
	p.rebuilds = slices.DeleteFunc(p.rebuilds, func(running *rebuild) bool {
		current := running.pull
		switch {
		case current.rebuild != running:
			if running.filler != nil && current.blob.IsComplete() {
				p.counters.RebuildCount++
			}
		case p.advanceRebuild(running):
			return false
		default:
			if running.filler != nil {
				p.counters.FailedRebuildCount++
				p.config.Logger.Warn("cannot rebuild a payload from its delta; pulling all of it", "digest", current.blob.Digest(), "error", running.filler.Err())
			}
			current.rebuild = nil
			p.requestMissingRanges(now, current)
		}
		running.filler.Close()
		return true
	})
}

// advanceRebuild reports whether the rebuild can still succeed.
func (p *Payloads) advanceRebuild(running *rebuild) bool {
	target, state := running.pull.blob, running.delta
	if running.filler == nil {
		base := p.findCompleteBlob(state.key.Base)
		switch {
		case state.phase != deltaResolved:
			return true
		case state.blob == nil || base == nil:
			return false
		case !state.blob.IsComplete():
			return true
		}
		running.filler = payload.NewRebuilder(target, base, state.blob)
	}
	if p.config.Store.CanWrite(target.Size()) {
		running.filler.StartStep(p.config.Submit, func(monotonic.Time) { p.NotifyWrite(target) })
	}
	return running.filler.Err() == nil
}
