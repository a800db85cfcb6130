package ledger

import (
	"maps"
	"time"
)

// The table of nonces is bounded, so an unknown call may be the delayed copy of an evicted one. The state keeps the
// highest call time that has been evicted, and refuses an unknown call that is not newer.

// callDetails belongs to one result in a nonceTable.
type callDetails struct {
	_        struct{} `cbor:",toarray"`
	CallTime uint64
	// ClosureSalt is set for a CloseZone.
	ClosureSalt uint64
	// Lead is the milliseconds by which CallTime was ahead of the leader's clock.
	Lead uint64
}

// maxEvictionMargin exceeds the latency of a call.
const maxEvictionMargin = time.Minute

// computeEvictedTime returns the call time through which unknown calls are refused once d is evicted at now.
// That of a clock which is ahead stays before now by half of the result's age, or every current call would be too old.
func (d callDetails) computeEvictedTime(now uint64) uint64 {
	age := now - min(d.CallTime-d.Lead, now)
	return min(d.CallTime, now-min(age/2, uint64(maxEvictionMargin.Milliseconds())))
}

// computeClosureSalt returns a value that differs between two executions of one call.
func (s *siteTable) computeClosureSalt() uint64 {
	return s.Stamp.ClockID ^ uint64(s.Stamp.Upper)
}

// recordCallResult makes err the result of every later copy of request.
func (s *state) recordCallResult(request *Request, err *Error) {
	if err == nil {
		s.raiseMinCallTimes(request)
	}
	if request.Nonce == 0 {
		return
	}
	class := s.getNonceClass(request)
	if queue := s.nonces.queues[class]; len(queue) == maxNonceCount {
		callTime := s.nonces.details[queue[0].Nonce].computeEvictedTime(s.Stamp.Wall.toCallTime())
		if callTime > s.EvictedCallTimes[class] {
			times := map[nonceClass]uint64{}
			maps.Copy(times, s.EvictedCallTimes)
			times[class], s.EvictedCallTimes = callTime, times
		}
	}
	s.nonces.addResult(nonceResult{Nonce: request.Nonce, Class: class, Err: err})
	details := callDetails{CallTime: request.CallTime, Lead: request.CallTime - min(request.CallTime, s.Stamp.Wall.toCallTime())}
	if _, isClose := request.Operation.(*CloseZone); isClose {
		details.ClosureSalt = s.computeClosureSalt()
	}
	if details != (callDetails{}) {
		if s.nonces.details == nil {
			s.nonces.details = map[uint64]callDetails{}
		}
		s.nonces.details[request.Nonce] = details
	}
}

// checkCallTime refuses a request without a result if its result or its cancellation may have been evicted, or its message purged,
// or if a later change has overtaken it.
func (s *state) checkCallTime(request *Request) *Error {
	class := s.getNonceClass(request)
	forgottenTime := max(s.EvictedCallTimes[class], s.EvictedCallTimes[cancelledCalls])
	if publish := request.AsPublish(); publish != nil && s.senders[publish.Sender] != nil {
		forgottenTime = max(forgottenTime, s.senders[publish.Sender].callTimes.purged)
	}
	if request.CallTime == 0 || class == cancelledCalls || request.CallTime > forgottenTime ||
		request.AsPublish() != nil && s.findKey(computeKey(request)) != nil {
		if err := s.checkArrivalOrder(request); err != nil {
			return err
		}
		err := s.checkCallOrder(request, forgottenTime)
		if err != nil {
			s.recordCallResult(request, err) // A gateway of an earlier release passes a copy on without its time.
		}
		return err
	}
	err := s.newForgottenCallError(request)
	if s.checkImmobilizationOrder(request) == nil {
		err.CallTime = max(forgottenTime+1, s.Stamp.Wall.toCallTime())
	}
	return err
}

func (s *stateCore) newForgottenCallError(request *Request) *Error {
	return errorf(Gone, callIDParameter, "%s has the time %d, and site %s no longer has the results of calls that old; an earlier copy may have taken effect",
		callIDParameter, request.CallTime, s.siteName)
}
