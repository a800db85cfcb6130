package ledger

// CancelParameter is the Error.Parameter of a CancelCall that the ledger does not support yet.
const CancelParameter = "cancel"

// callIDParameter is the Error.Parameter of a cancelled call.
const callIDParameter = "Kernwick-Call-Id"

// CancelCall gives the call with Request.Nonce a rejection as its result, unless it has a result already.
// It is answered with that result. No copy of the call takes effect afterwards.
type CancelCall struct{}

func (*CancelCall) validate(string, *Limits) *Error { return nil }

func (*CancelCall) submit(s submission) *Error {
	return s.proposeRequest(nil)
}

func (*CancelCall) apply(*state, *command) result {
	return result{err: errorf(Conflict, callIDParameter, "the call with this %s was cancelled; use a new one", callIDParameter)}
}

// isCancelledReplay reports whether request, whose recorded result is recorded, is a publish that was accepted despite its cancellation.
// An accepted publish has no entry in the table of nonces, so CancelCall cannot see it.
func (s *state) isCancelledReplay(request *Request, recorded *Error) bool {
	return recorded != nil && recorded.Parameter == callIDParameter && request.AsPublish() != nil && s.findKey(computeKey(request)) != nil
}

// IsMutation reports whether r passes through the consensus log.
func (r *Request) IsMutation() bool {
	_, isMutation := r.Operation.(mutation)
	return isMutation
}
