package router

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A leader on another node cannot call Request.IsCallerBacklogged, so the caller's node reports each change of its result.

// pausedAttempt is an attempt for which TypePause was sent, and no TypeResume.
type pausedAttempt struct {
	call    *call
	attempt uint64
}

// pauseIfBacklogged precedes the delivery of response to the caller.
func (r *Router) pauseIfBacklogged(stream *call, response *protocol.Response) {
	isBacklogged := stream.request.IsCallerBacklogged
	if response.Sender == nil || !response.Sender.CanPause || stream.pausedAttempt == stream.attempt || isBacklogged == nil || !isBacklogged() {
		return
	}
	stream.pausedAttempt, r.paused = stream.attempt, append(r.paused, pausedAttempt{call: stream, attempt: stream.attempt})
	r.sendEnvelope(stream.leader.Link, link.Control, wire.TypePause, wire.Envelope{Call: stream.attempt})
}

// resumeStreams returns when it must be called again.
func (r *Router) resumeStreams(now monotonic.Time) monotonic.Time {
	if len(r.paused) > 0 && r.resumeTimer.IsDue(now, resumePollInterval) {
		r.paused = slices.DeleteFunc(r.paused, func(paused pausedAttempt) bool {
			stream := paused.call
			if stream.attempt != paused.attempt || stream.leader.Link == nil {
				return true
			} else if stream.request.IsCallerBacklogged() {
				return false
			}
			stream.pausedAttempt = 0
			r.sendEnvelope(stream.leader.Link, link.Control, wire.TypeResume, wire.Envelope{Call: stream.attempt})
			return true
		})
	}
	if len(r.paused) == 0 {
		return monotonic.Never
	}
	return r.resumeTimer.Deadline()
}

func (p *peer) setPaused(envelope wire.Envelope, isPaused bool) error {
	if served := p.served[envelope.Call]; served != nil {
		served.isPaused = isPaused
	}
	return nil
}
