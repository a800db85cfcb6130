package ledger

import (
	"cmp"
	"errors"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// reopening restarts a replica that could not read a page, and so may have applied only a part of a command,
// or whose Record names another log or history.
// As after a crash, the new run verifies its files, and votes once it has copied what they lack.
type reopening struct {
	// readErr is that of a page that a job could not read.
	readErr error
	// hasNewLog is true from a change of the log or the history until the end of the run.
	hasNewLog bool
	// isPending is true from the end of the failed run until the start of the next.
	isPending bool
	// hasStarted means that this run has been current.
	hasStarted bool
	retryAt    monotonic.Time
	attempts   store.RecoveryAttempts
	// jobCount is the number of unfinished jobs. Those of the failed run must not write beside the next.
	jobCount int
	// heldPayloads has the references of failed runs. They last until the replica is current again.
	heldPayloads []message.Digest
	// heldPages has the pages whose references heldPayloads omits. A later state takes them over, or they last until the node restarts.
	heldPages map[paging.ID]bool
	// wasCountingReferences means that a failed run lacked references, and that no later one has been current.
	wasCountingReferences bool
	// replacedPayloads has one reference, which lasts as long, to each inline payload of a replaced log. Its key is the
	// digest of the proposal, because the Host may have dropped the reference of an earlier one with an equal payload.
	replacedPayloads map[message.Digest]message.Digest
}

func (o *reopening) countJobs(submit job.Submit) job.Submit {
	return func(submitted job.Job) {
		finish := submitted.Finish
		submitted.Finish = func(now monotonic.Time) {
			o.jobCount--
			finish(now)
		}
		o.jobCount++
		submit(submitted)
	}
}

func (r *Replica) hasFailed() bool {
	return r.reopening.isPending || r.reopening.hasNewLog || r.reopening.readErr != nil || r.state.GetReadError() != nil
}

func (r *Replica) advanceReopening(now monotonic.Time) monotonic.Time {
	if !r.reopening.isPending {
		r.endFailedRun()
	}
	if r.reopening.hasNewLog {
		r.reopening.hasNewLog, r.reopening.retryAt = false, 0
	}
	if r.reopening.jobCount == 0 && !r.standing.isStored() {
		r.storeRecord(now)
	}
	if r.reopening.jobCount > 0 {
		return monotonic.Never
	} else if !r.standing.isStored() {
		return r.standing.retryAt
	}
	if now < r.reopening.retryAt {
		return r.reopening.retryAt
	}
	r.reopening.retryAt = now.Add(reopenInterval)
	if err := r.reopenState(now); err != nil {
		r.config.Logger.Error("cannot reopen the ledger", "error", err)
		return r.reopening.retryAt
	}
	r.reopening.isPending, r.reopening.readErr = false, nil
	return now
}

// reopenState is openState, but fails while the disk does. The error that ended the run would otherwise make every file count as damaged.
func (r *Replica) reopenState(now monotonic.Time) (err error) {
	files := r.config.FS
	diskErr := r.reopening.attempts.RunAttempt(now, files, func(guarded store.FS) {
		r.config.FS = guarded
		err = r.openState(now)
	})
	r.config.FS = files
	if err == nil && diskErr != nil {
		return errors.Join(diskErr, r.Close())
	}
	return err
}

func (r *Replica) endFailedRun() {
	err := cmp.Or(r.reopening.readErr, r.state.GetReadError())
	r.reopening.isPending, r.reopening.hasStarted, r.fetch = true, false, nil
	r.reopening.holdReferences(r.state)
	if closeErr := r.Close(); err != nil {
		r.config.Logger.Error("reopening the ledger, because stored messages are unreadable", "error", errors.Join(err, closeErr))
	}
	for _, target := range r.state.Sites {
		r.config.Host.HandleFeedChange(target.Name)
	}
}

func (o *reopening) holdReferences(failed *fsm.State) {
	digests, pageIDs := failed.ListRetainedPayloads()
	o.heldPayloads, o.wasCountingReferences = append(o.heldPayloads, digests...), o.wasCountingReferences || failed.IsCountingReferences()
	if o.heldPages == nil {
		o.heldPages = map[paging.ID]bool{}
	}
	for _, id := range pageIDs {
		o.heldPages[id] = true
	}
}

// finishStart drops the references that a run needs only until it is current.
func (r *Replica) finishStart(now monotonic.Time) {
	r.releaseReplacedPayloads(now)
	if !r.reopening.hasStarted && r.group.GetProgress(now).IsCurrent {
		r.reopening.hasStarted = true
		r.config.Logger.Info("the voter has caught up and counts toward the quorum")
		r.releaseHeldPayloads()
	}
}

func (r *Replica) releaseHeldPayloads() {
	for _, digest := range r.reopening.heldPayloads {
		r.config.Host.ReleasePayload(digest)
	}
	r.reopening.heldPayloads, r.reopening.wasCountingReferences = nil, false
}
