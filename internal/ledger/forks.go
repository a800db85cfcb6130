package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

// A history that continues beside a recovered one can accept closures after the loss was declared and its
// holder released. Its voters therefore report when it ends. See journal/bug-ledgerfixes-1-two-recoveries.md.

// EndedHistory describes a history that another one has replaced.
type EndedHistory struct {
	Epoch message.Epoch
	// Age is that of its last command. Unlike a time, it does not depend on an offset between the clocks of the two sides.
	Age time.Duration
	// IsUncertain means that the reporter may just be a former voter of the history that continues.
	IsUncertain bool `cbor:",omitempty"`
}

// historyEnd identifies the last command of a history.
type historyEnd struct {
	epoch       message.Epoch
	wall        wallTime
	isUncertain bool
}

// forkTracker notices that the history of a replica has ended.
type forkTracker struct {
	// state and applied are as of the last Advance. ended is due for a report unless it equals reported.
	state                    *state
	applied, ended, reported historyEnd
	// storedAt is the time of the last command in the log with which state was opened. Without a leader it is not applied.
	storedAt wallTime
	// localDeclaredAt is when this replica, by its own clock, first saw the history.DeclaredAt in declaredAt.
	declaredAt, localDeclaredAt wallTime
}

// getLogEnd has the epoch 1, which precedes every real one, if no epoch is applied.
func (f *forkTracker) getLogEnd() historyEnd {
	return historyEnd{epoch: max(f.applied.epoch, 1), wall: max(f.applied.wall, f.storedAt)}
}

// startForkTracker follows the opening of the state.
func (r *Replica) startForkTracker() {
	r.forks.state, r.forks.storedAt = r.state, 0
	if last, err := decodeCBOR[command](r.group.GetLastProposal()); err == nil {
		r.forks.storedAt = last.Stamp.Wall
	}
}

// trackReplacedHistory notices that the state was discarded, or replaced by one that cannot continue it.
func (r *Replica) trackReplacedHistory() {
	forks, s := &r.forks, r.state
	if s != forks.state {
		if s.own == nil {
			forks.ended, forks.storedAt = forks.getLogEnd(), 0
		} else if epoch := forks.applied.epoch; epoch != 0 && (s.Epoch < epoch || s.History.LossEpoch > epoch) {
			forks.ended = forks.applied
		}
		forks.state = s
	}
	forks.applied = historyEnd{epoch: s.Epoch, wall: s.Stamp.Wall}
	if s.History.DeclaredAt != forks.declaredAt {
		forks.declaredAt, forks.localDeclaredAt = s.History.DeclaredAt, r.getWallTime()
	}
}

// ReportEndedHistory returns a request for the leader, which has leaderTerm, or nil. Call acknowledge once it has succeeded.
func (r *Replica) ReportEndedHistory(leaderTerm uint64) (request *Request, acknowledge func()) {
	forks := &r.forks
	if leader, _ := r.group.Leader(); leader == "" && forks.getLogEnd().wall != 0 {
		if isCertain := r.group.IsSupersededBy(leaderTerm); isCertain || r.group.MayBeSuperseded() {
			forks.ended = forks.getLogEnd()
			forks.ended.isUncertain = !isCertain
		}
	}
	ended := forks.ended
	if ended == forks.reported || ended.wall == 0 {
		return nil, nil
	}
	report := &EndedHistory{Epoch: ended.epoch, Age: max(time.Duration(r.getWallTime()-ended.wall), 0), IsUncertain: ended.isUncertain}
	return &Request{Operation: &FeedWitness{Ended: report}}, func() { forks.reported = ended }
}

// checkEndedHistory declares a loss unless the last one was declared after the end of that history.
func (s submission) checkEndedHistory(ended *EndedHistory) *Error {
	endedAt, declaredAt := s.getWallTime()-wallTime(ended.Age), s.state.History.DeclaredAt
	if s.isClockBehind(declaredAt) || s.forks.declaredAt == declaredAt && endedAt > s.forks.localDeclaredAt {
		// This clock is behind the one that stamped the declaration.
		endedAt = max(endedAt, declaredAt+1)
	}
	isAccounted := endedAt < declaredAt
	isAncestor := ended.IsUncertain && s.state.History.LossEpoch <= ended.Epoch && ended.Epoch <= s.state.History.PreviousEpoch
	if isAccounted || isAncestor || ended.Epoch == 0 || ended.Epoch == s.state.Epoch {
		s.call.sendResponse(&Response{})
		return nil
	}
	s.config.Logger.Error("the ledger has lost committed history that continued beside it; send all positions and closures again", "lost_epoch", ended.Epoch)
	return s.proposeCommand(s.now, &command{LostEpoch: ended.Epoch, ForkEndedAt: endedAt}, s.makeResultHandler(nil))
}

// applyForkEnd follows applyLostEpoch, which takes an epoch before the last loss as accounted for.
func (s *state) applyForkEnd(endedAt wallTime) {
	if endedAt > s.History.DeclaredAt {
		s.invalidateInheritedState()
	}
}
