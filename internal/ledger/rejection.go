package ledger

import (
	"math"

	"github.com/kernwick/kernwick/internal/model/message"
)

// isRejectedByOwnLimits reports whether an invalid request is valid for a leader with other limits, which could
// accept a delayed copy or may have accepted an earlier one. Such a rejection must pass through the log.
func (r *Replica) isRejectedByOwnLimits(request *Request) bool {
	return request.AsPublish() != nil &&
		checkText("token", request.Caller, maxCallerLength) == nil &&
		request.AsPublish().validate(r.config.Site, &Limits{MaxPayloadBytes: message.MaxPayloadSize, MaxRetention: math.MaxInt64}) == nil
}

// applyRejection gives a publish and its later copies the result rejection, unless an earlier copy has a result.
func (s *state) applyRejection(request *Request, rejection *Error) result {
	if _, isKnown := s.nonces.findResult(request.Nonce); isKnown || s.isAcceptedPublish(request) {
		return s.applyRequestOnce(&command{Request: request})
	}
	if err := s.checkTicket(request); err != nil {
		return result{err: err}
	}
	s.recordCallResult(request, rejection)
	return result{err: rejection}
}
