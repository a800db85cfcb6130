package ledger

import (
	"math"
	"time"
)

// A call can arrive after its client has given up, and after another process has repeated and undone the change. The state therefore keeps,
// for each member and for the settings, a minimum call time that every change raises. A client that still waits repeats a refused call with Error.CallTime.

func (w wallTime) toCallTime() uint64 { return uint64(max(w, 0)) / uint64(time.Millisecond) }

// maxCallTimeLead is how far a call time may be ahead of the leader's wall clock.
const maxCallTimeLead = time.Second

// precedesOnWallClock reports whether callTime precedes eventAt on the present leader's wall clock.
// The wall time that was recorded with the event is too low if the clock of that time was behind.
func (s *state) precedesOnWallClock(callTime uint64, eventAt upperTime) bool {
	return eventAt != 0 && callTime < (s.Stamp.Wall-wallTime(s.Stamp.Upper-eventAt)-wallTime(issueTimeTolerance)).toCallTime()
}

func (r *Request) hasCallReading() bool { return r.CallReading != Time{} }

// changeTimes points to the times of the last change of one member or setting.
type changeTimes struct {
	minCallTime *uint64
	changedAt   *upperTime
}

// listMinCallTimes returns the times of everything that operation changes.
func (s *state) listMinCallTimes(operation Operation) (times []changeTimes) {
	addMember := func(name string) {
		if index, found := s.own.index.FindLatest(name); found {
			times = append(times, changeTimes{&s.members.states[index].MinCallTime, &s.members.states[index].ChangedAt})
		}
	}
	switch change := operation.(type) {
	case *Enroll:
		addMember(change.Name)
	case *EnrollBatch:
		for i := range change.Members {
			addMember(change.Members[i].Name)
		}
	case *Remove:
		if !change.IsWithdrawal { // A withdrawal is part of its enrollment's call.
			addMember(change.Name)
		}
	case *ConfirmOriginal:
		addMember(change.Name)
	case *SetLabels:
		addMember(change.Name)
	case *Immobilize:
		addMember(change.Name)
	case *SetSettings:
		times = append(times, changeTimes{&s.MinSettingsCallTime, &s.SettingsChangedAt})
	case *SetVoters:
		times = append(times, changeTimes{&s.MinVotersCallTime, &s.VotersChangedAt})
	case *SetPositions:
		if change.TTL != nil {
			times = append(times, changeTimes{&s.MinLapsingCallTime, &s.LapsingChangedAt})
		}
	}
	return times
}

// listPrecedingChanges returns the changes after which operation must have been issued to take effect.
func (s *state) listPrecedingChanges(operation Operation) []changeTimes {
	switch change := operation.(type) {
	case *SetPositions:
		if change.TTL == nil || *change.TTL != 0 {
			return nil // Reports have an order of their own.
		}
	case *Immobilize:
		if change.Duration == 0 {
			return nil // A withdrawal clears no zone.
		}
	}
	return s.listMinCallTimes(operation)
}

// checkArrivalOrder refuses a request without a CallTime that reached its gateway before the last change of what it changes.
// The error is not final, because a client that still waits is concurrent with that change.
func (s *state) checkArrivalOrder(request *Request) *Error {
	if request.CallTime != 0 || request.hasCallReading() || request.ArrivedAt == (Time{}) {
		return nil
	}
	arrivedAt := s.convertTime(request.ArrivedAt)
	if change, isImmobilization := request.Operation.(*Immobilize); isImmobilization {
		index, found := s.own.index.FindLatest(change.Name)
		if found && isOvertaken(s.getIssueTime(request), max(s.members.states[index].RegisteredAt, s.members.states[index].MovedAt)) {
			return nil // immobilizeMember refuses it with an error that no client retries.
		}
	}
	for _, last := range s.listPrecedingChanges(request.Operation) {
		if *last.changedAt != 0 && isOvertaken(arrivedAt, *last.changedAt) {
			return errorf(Unavailable, "", "the request was delayed, and site %s has a later change of the same member or setting; repeat it if it still applies", s.siteName)
		}
	}
	return nil
}

// checkImmobilizationOrder refuses an immobilization whose call or arrival precedes the member's last start or move,
// or whose CallTime is so far ahead that it may hide one.
// The error has no CallTime, because only a person who has checked the robot again may repeat the call.
func (s *state) checkImmobilizationOrder(request *Request) *Error {
	member := s.findImmobilizedMember(request.Operation)
	if member == nil || request.CallTime == 0 && !request.hasCallReading() {
		return nil
	}
	activeAt, hasReading := max(member.RegisteredAt, member.MovedAt), request.hasCallReading()
	switch name := request.Operation.(*Immobilize).Name; {
	case hasReading && s.getIssueTime(request) >= activeAt:
	case request.CallTime != 0 && request.CallTime < member.ActiveAt.toCallTime():
		return errorf(Conflict, "name", "%q started or changed zone at %d, after the time %d in %s; check the robot and the caller's clock, then repeat the request",
			name, member.ActiveAt.toCallTime(), request.CallTime, callIDParameter)
	case isOvertaken(s.getIssueTime(request), activeAt), hasReading && s.convertTime(request.CallReading) < activeAt,
		!hasReading && s.precedesOnWallClock(request.CallTime, activeAt):
		return errorf(Conflict, "name", "%q may have started or changed zone since the call; check the robot and the caller's clock, then repeat the request", name)
	case !hasReading && request.CallTime > (s.Stamp.Wall+wallTime(maxCallTimeLead)).toCallTime():
		return errorf(Conflict, callIDParameter, "%s has the time %d, over %v ahead of the time %d of site %s; synchronize the clocks, check %q, then repeat the request",
			callIDParameter, request.CallTime, maxCallTimeLead, s.Stamp.Wall.toCallTime(), s.siteName, name)
	}
	return nil
}

// callTimeExemption admits an immobilization with CallTime while the member's minimum equals MinCallTime.
// A repetition cannot use that minimum as its time, because one that is ahead would hide a later start or move.
type callTimeExemption struct {
	_                     struct{} `cbor:",toarray"`
	CallTime, MinCallTime uint64
}

// findImmobilizedMember returns the member that operation immobilizes, or nil.
func (s *state) findImmobilizedMember(operation Operation) *memberState {
	if change, isImmobilization := operation.(*Immobilize); isImmobilization && change.Duration != 0 {
		if index, found := s.own.index.FindLatest(change.Name); found {
			return &s.members.states[index]
		}
	}
	return nil
}

// checkCallOrder refuses a request that may have been issued before the last change of what it changes.
// A time from a clock that is ahead proves no order, unlike the Error.CallTime that follows forgottenTime or the last change.
func (s *state) checkCallOrder(request *Request, forgottenTime uint64) *Error {
	if err := s.checkImmobilizationOrder(request); err != nil {
		return err
	}
	if request.hasCallReading() {
		return s.checkReadingOrder(request)
	}
	changes, minCallTime, precedesChange := s.listPrecedingChanges(request.Operation), uint64(0), false
	for _, last := range changes {
		minCallTime, precedesChange = max(minCallTime, *last.minCallTime), precedesChange || s.precedesOnWallClock(request.CallTime, *last.changedAt)
	}
	if len(changes) > 0 && request.CallTime > max(minCallTime, forgottenTime+1, (s.Stamp.Wall+wallTime(maxCallTimeLead)).toCallTime()) {
		// The leader's clock may be the wrong one, so the repetition must still follow the earlier calls of correct clocks.
		s.raiseMinCallTimes(request)
		err := errorf(PreconditionFailed, callIDParameter, "%s has the time %d, which is ahead of the time %d of site %s",
			callIDParameter, request.CallTime, s.Stamp.Wall.toCallTime(), s.siteName)
		err.CallTime = *changes[0].minCallTime
		return err
	}
	if request.CallTime == 0 || request.CallTime >= minCallTime && !precedesChange {
		return nil
	}
	err := errorf(PreconditionFailed, callIDParameter, "%s has the time %d, and site %s has a later change of the same member or setting at %d",
		callIDParameter, request.CallTime, s.siteName, minCallTime)
	err.CallTime = max(minCallTime, s.Stamp.Wall.toCallTime())
	if member := s.findImmobilizedMember(request.Operation); member != nil {
		exemption, now := member.Exemption, s.Stamp.Wall.toCallTime()
		isCurrent := exemption != nil && exemption.MinCallTime == minCallTime
		if isCurrent && exemption.CallTime == request.CallTime {
			return nil
		}
		// Concurrent calls share a usable exemption. A new one precedes now, so that a move in this millisecond refuses it.
		if !isCurrent || exemption.CallTime <= max(forgottenTime, member.ActiveAt.toCallTime()) || exemption.CallTime >= now {
			member.Exemption = &callTimeExemption{CallTime: max(now, 1) - 1, MinCallTime: minCallTime}
		}
		err.CallTime = member.Exemption.CallTime
	}
	return err
}

// checkReadingOrder refuses a request whose CallReading precedes the last change of what it changes.
// Its caller still waited after every earlier change, and so is concurrent with it or later.
func (s *state) checkReadingOrder(request *Request) *Error {
	for _, last := range s.listPrecedingChanges(request.Operation) {
		if s.convertTime(request.CallReading) < *last.changedAt {
			err := errorf(PreconditionFailed, callIDParameter, "site %s may have changed the same member or setting since the ledger time %s of the call", s.siteName, request.CallReading)
			err.CallTime = max(s.Stamp.Wall.toCallTime(), 1)
			return err
		}
	}
	return nil
}

// raiseMinCallTimes follows the success of request. The leader's clock covers a client whose clock is behind,
// and the time of request an earlier call from a machine whose clock is ahead.
func (s *state) raiseMinCallTimes(request *Request) {
	for _, stored := range s.listMinCallTimes(request.Operation) {
		*stored.minCallTime = max(min(max(*stored.minCallTime, request.CallTime), math.MaxUint64-1)+1, s.Stamp.Wall.toCallTime())
		*stored.changedAt = s.Stamp.Upper
	}
}
