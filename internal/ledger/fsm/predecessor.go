package fsm

import (
	"encoding/binary"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (s *State) checkPredecessor(request *protocol.Publish) *protocol.Error {
	if request.After == "" {
		return nil
	}
	predecessor := messages.ComputePredecessorKey(request)
	switch {
	case s.FindKey(predecessor) == nil:
		return protocol.Errorf(protocol.PreconditionFailed, "after", "after is %q, but sender %s has no accepted message with that Idempotency-Key", request.After, request.Sender)
	case !s.HasPublisherReached(request, predecessor):
		return protocol.Errorf(protocol.PreconditionFailed, "after", "after is %q, but sender %s has that Idempotency-Key from another Kernwick-Publisher-Id; repeat that publish first",
			request.After, request.Sender)
	}
	return nil
}

// computeStepNonce mixes two values that are hashes already.
func computeStepNonce(request *protocol.Publish, key messages.IdempotencyKey) uint64 {
	return max(request.PublisherID^binary.LittleEndian.Uint64(key[:]), 1)
}

// HasPublisherReached reports whether the publisher of request has succeeded with key and its predecessors. It is true without a publisher.
// A message that an earlier run left under key does not suffice, because this run's may have other content and be rejected.
func (s *State) HasPublisherReached(request *protocol.Publish, key messages.IdempotencyKey) bool {
	if request.PublisherID == 0 {
		return true
	}
	if _, isReplayed := s.Nonces.FindResult(computeStepNonce(request, key)); isReplayed {
		return true
	}
	e := s.FindKey(key)
	return e != nil && (e.Fingerprint^request.PublisherID)&publisherMask == 0
}

// recordPublisherStep follows the replay of request, whose key is key.
func (s *State) recordPublisherStep(request *protocol.Publish, key messages.IdempotencyKey) {
	if !s.HasPublisherReached(request, key) && (request.After == "" || s.HasPublisherReached(request, messages.ComputePredecessorKey(request))) {
		s.Nonces.AddResult(NonceResult{Nonce: computeStepNonce(request, key), Class: publisherSteps})
	}
}
