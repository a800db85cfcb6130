package router

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// stage is a voter's work to make a large payload durable before its message is
// ordered. A pin then keeps the payload until the ledger retains it.
type stage struct {
	request wire.Stage
	hosted  *hostedLedger
	blob    *payload.Blob
	// leader gets the confirmation. It is nil if this node is the leader.
	leader      *link.Link
	requestedAt monotonic.Time
	isSyncing   bool
	isFinished  bool
}

// startStage pulls a payload from source, or renews the stage that already does.
func (r *Router) startStage(now monotonic.Time, request wire.Stage, source, leader *link.Link) {
	r.startStageFrom(now, request, request.Site, message.Digest{}, source, leader)
}

// startStageFrom is startStage for a payload that the voters of the site origin have too. base is zero, or an earlier version of it.
func (r *Router) startStageFrom(now monotonic.Time, request wire.Stage, origin string, base message.Digest, source, leader *link.Link) {
	hosted := r.findHosted(request.Site)
	if hosted == nil || leader != nil && now.Sub(hosted.currentAt) > maxStagingLag {
		return
	}
	index := slices.IndexFunc(r.stages, func(existing *stage) bool {
		return existing.request == request && existing.leader == leader && !existing.isFinished
	})
	if index < 0 {
		index = len(r.stages)
		r.stages = append(r.stages, &stage{request: request, hosted: hosted, leader: leader, blob: r.config.Payloads.Store().Retain(request.Digest, request.Size)})
		r.config.Payloads.SetBase(r.stages[index].blob, base)
		r.needsAdvance = true
	}
	r.stages[index].requestedAt = now
	r.config.Payloads.Fetch(now, r.stages[index].blob, transfer.Need{
		Key:    wire.FeedKey{Site: request.Site, Origin: origin},
		Class:  transfer.GetClass(request.Priority, request.Size),
		Source: source,
		IsRoot: leader == nil,
	})
}

func (r *Router) advanceStages(now monotonic.Time) {
	r.stages = slices.DeleteFunc(r.stages, func(payloadStage *stage) bool {
		if payloadStage.isFinished || now.Sub(payloadStage.requestedAt) > stageTimeout {
			r.config.Payloads.Release(now, payloadStage.request.Digest)
			return true
		}
		if !payloadStage.isSyncing && payloadStage.blob.IsComplete() {
			payloadStage.isSyncing = true
			r.config.Payloads.Store().Sync(func(now monotonic.Time, err error) { r.finishStage(now, payloadStage, err) })
		}
		return false
	})
}

// finishStage confirms a synced payload. After a disk error the leader's next request starts a new stage.
func (r *Router) finishStage(now monotonic.Time, payloadStage *stage, err error) {
	payloadStage.isFinished, r.needsAdvance = true, true
	if err != nil || !payloadStage.blob.IsComplete() {
		return
	}
	payloadStage.hosted.pinPayload(now, payloadStage.blob, true)
	if payloadStage.leader == nil {
		r.handleStaged(now, r.config.Self.Name, nil, payloadStage.request)
	} else {
		payloadStage.leader.Send(link.Control, payloadStage.request.AppendAs(nil, wire.TypeStaged))
	}
}
