package ledger

import (
	"math"
	"time"
)

// A call can arrive after its client has given up, and after another process has repeated and undone the change. The state therefore keeps,
// for each member and for the settings, a minimum call time that every change raises. A client that still waits repeats a refused call with Error.CallTime.

func (w wallTime) toCallTime() uint64 { return uint64(max(w, 0)) / uint64(time.Millisecond) }

// listMinCallTimes returns the minimum call time of everything that operation changes.
func (s *state) listMinCallTimes(operation Operation) (times []*uint64) {
	addMember := func(name string) {
		if index, found := s.own.index.FindLatest(name); found {
			times = append(times, &s.members.states[index].MinCallTime)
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
	case *SetLabels:
		addMember(change.Name)
	case *Immobilize:
		addMember(change.Name)
	case *SetSettings:
		times = append(times, &s.MinSettingsCallTime)
	case *SetPositions:
		if change.TTL != nil {
			times = append(times, &s.MinLapsingCallTime)
		}
	}
	return times
}

// computeMinCallTime returns the lowest call time with which operation may take effect.
func (s *state) computeMinCallTime(operation Operation) (minCallTime uint64) {
	switch change := operation.(type) {
	case *SetPositions:
		if change.TTL == nil || *change.TTL != 0 {
			return 0 // Reports have an order of their own.
		}
	case *Immobilize:
		if change.Duration == 0 {
			return 0 // A withdrawal clears no zone.
		}
	}
	for _, stored := range s.listMinCallTimes(operation) {
		minCallTime = max(minCallTime, *stored)
	}
	return minCallTime
}

// checkImmobilizationOrder refuses an immobilization whose CallTime precedes the member's ActiveAt.
// The error has no CallTime, because only a person who has checked the robot again may repeat the call.
func (s *state) checkImmobilizationOrder(request *Request) *Error {
	change, isImmobilization := request.Operation.(*Immobilize)
	if !isImmobilization || change.Duration == 0 || request.CallTime == 0 {
		return nil
	}
	index, found := s.own.index.FindLatest(change.Name)
	if !found || request.CallTime >= s.members.states[index].ActiveAt.toCallTime() {
		return nil
	}
	return errorf(Conflict, "name", "%q started or changed zone at %d, after the time %d in %s; check the robot and the caller's clock, then repeat the request",
		change.Name, s.members.states[index].ActiveAt.toCallTime(), request.CallTime, callIDParameter)
}

// checkCallOrder refuses a request that may have been issued before the last change of what it changes.
func (s *state) checkCallOrder(request *Request) *Error {
	if err := s.checkImmobilizationOrder(request); err != nil {
		return err
	}
	minCallTime := s.computeMinCallTime(request.Operation)
	if request.CallTime == 0 || request.CallTime >= minCallTime {
		return nil
	}
	err := errorf(PreconditionFailed, callIDParameter, "%s has the time %d, and site %s has a later change of the same member or setting at %d",
		callIDParameter, request.CallTime, s.siteName, minCallTime)
	err.CallTime = max(minCallTime, s.Stamp.Wall.toCallTime())
	return err
}

// raiseMinCallTimes follows the success of request. The leader's clock covers a client whose clock is behind,
// and the time of request an earlier call from a machine whose clock is ahead.
func (s *state) raiseMinCallTimes(request *Request) {
	if !s.hasRevisedRules() {
		return
	}
	for _, stored := range s.listMinCallTimes(request.Operation) {
		*stored = max(min(max(*stored, request.CallTime), math.MaxUint64-1)+1, s.Stamp.Wall.toCallTime())
	}
}
