package ledger

import (
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// What the Host needs to manage the disk space of payloads.

// SetPayloadStoreFailed moves the leadership away from a node that cannot store payloads, if another voter can.
func (r *Replica) SetPayloadStoreFailed(now monotonic.Time, isFailed bool) {
	r.group.SetDataStorageFailed(now, isFailed)
	if isFailed {
		r.ObservePayloadStoreFailure(now, r.config.Self)
	}
}

// ObservePayloadStoreFailure records that voter cannot store payloads. The report lapses unless it is repeated.
func (r *Replica) ObservePayloadStoreFailure(now monotonic.Time, voter string) {
	if r.leadership == nil {
		return
	}
	if r.leadership.payloadStoreFailedAt == nil {
		r.leadership.payloadStoreFailedAt = map[string]monotonic.Time{}
	}
	r.leadership.payloadStoreFailedAt[voter] = now
}

func (r *Replica) hasPayloadStoreFailed(now monotonic.Time, voter string) bool {
	return r.leadership != nil && isRecent(now, r.leadership.payloadStoreFailedAt[voter])
}

// CheckDiskSpace refuses a payload below the priority safety while no majority can store payloads.
// The rest of the voters' reserves then stays for closures, expiries and elections.
func (r *Replica) CheckDiskSpace(now monotonic.Time, request *protocol.Request) *protocol.Error {
	if r.leadership == nil || len(r.leadership.payloadStoreFailedAt) == 0 {
		return nil
	}
	if content := request.GetContent(); content.Size == 0 || content.Priority == message.Safety {
		return nil
	}
	voters := r.QuorumVoters()
	failed := slices.DeleteFunc(slices.Clone(voters), func(voter string) bool { return !r.hasPayloadStoreFailed(now, voter) })
	if 2*len(failed) < len(voters) {
		return nil
	}
	return protocol.Errorf(protocol.Unavailable, "", "the disks of voters %s are full or failing, so site %s accepts only safety messages",
		strings.Join(failed, ", "), r.config.Site)
}

// ListRetainedPayloads returns one digest for each reference that the replica holds, except in the newer part of a very long history. It reads pages.
func (r *Replica) ListRetainedPayloads() []message.Digest {
	if r.hasFailed() {
		return nil
	}
	digests, _ := r.state.ListRetainedPayloads()
	return slices.Concat(digests, r.reopening.heldPayloads, r.listReplacedPayloads())
}

// IsCountingReferences reports whether the Host has yet to get RetainPayload for some archived messages. It must delete no payload meanwhile.
func (r *Replica) IsCountingReferences() bool {
	return r.state.IsCountingReferences() || r.reopening.wasCountingReferences
}

// countReferences takes one page, which occupies the core for under a millisecond, and returns now while it can continue.
func (r *Replica) countReferences(now monotonic.Time) monotonic.Time {
	if !r.state.IsCountingReferences() || r.config.CanRetainBacklog != nil && !r.config.CanRetainBacklog() {
		return monotonic.Never
	}
	r.state.CountReferences(1, r.reopening.heldPages)
	return now
}

// ConfirmCurrency calls done once the Host has a reference to the payload of each retained message that was committed
// before now. It never does unless this replica leads.
func (r *Replica) ConfirmCurrency(now monotonic.Time, done func(monotonic.Time)) {
	if r.IsLeader() {
		r.readLinearizably(now, func(*protocol.Error) {}, done)
	}
}

// RejectBeforeStaging is Submit for a publish that is invalid or exceeds the capacity, and otherwise returns nil. stagedBytes is
// the size of other payloads that the voters store without a message. A rejection passes through the log, which still answers a replay.
func (r *Replica) RejectBeforeStaging(now monotonic.Time, request *protocol.Request, stagedBytes uint64, respond func(*protocol.Response)) (cancel func()) {
	prepared, err := protocol.PrepareRequest(request, r.config.Site, &r.config.Limits)
	if err != nil {
		return r.Submit(now, request, respond)
	}
	rejection := r.checkStagingCapacity(prepared.AsPublish(), stagedBytes)
	if rejection == nil {
		return nil
	}
	s := submission{Replica: r, now: now, request: prepared, call: &protocol.Call{Respond: respond}}
	if err := r.proposeCommand(now, &fsm.Command{Request: prepared, Rejection: rejection}, s.makeResultHandler(nil)); err != nil {
		s.call.SendError(err)
	}
	return s.call.CancelCall
}

func (r *Replica) checkStagingCapacity(publish *protocol.Publish, stagedBytes uint64) *protocol.Error {
	limit := r.state.ComputeCapacity(&r.config.Limits, publish.Priority)
	if err := r.state.CheckCapacity(publish, limit); err != nil {
		return err
	}
	if retainedBytes := r.state.GetRetainedBytes(); retainedBytes+stagedBytes+uint64(publish.Size) > limit.RetainedBytes {
		return protocol.Errorf(protocol.NoCapacity, "retention",
			"site %s retains %d bytes and stores %d for unfinished or rejected publishes, and %d more exceed the limit of %d for priority %s",
			r.config.Site, retainedBytes, stagedBytes, publish.Size, limit.RetainedBytes, publish.Priority)
	}
	return nil
}
