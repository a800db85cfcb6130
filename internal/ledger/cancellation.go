package ledger

// callIDParameter is the Error.Parameter of a cancelled call.
const callIDParameter = "Kernwick-Call-Id"

// CancelCall gives the call with Request.Nonce a rejection as its result, unless it has a result already.
// It is answered with that result. No copy of the call takes effect afterwards.
type CancelCall struct{}

func (*CancelCall) validate(string, *Limits) *Error { return nil }

func (s *state) applyCancelCall() result {
	return result{err: errorf(Conflict, callIDParameter, "the call with this %s was cancelled; use a new one", callIDParameter)}
}

// concernsCall reports whether e, which may be nil, is about a call's cancellation or ticket and not about its content.
// It does not hold for a publish that has been accepted, which has no entry in the table of nonces.
func (e *Error) concernsCall() bool {
	return e != nil && (e.Parameter == callIDParameter || e.Parameter == TicketParameter)
}

// IsMutation reports whether r passes through the consensus log.
func (r *Request) IsMutation() bool {
	_, isMutation := r.Operation.(mutation)
	return isMutation
}
