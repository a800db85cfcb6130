package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// maxNonceCount bounds the remembered results of one class. The oldest is evicted first.
const maxNonceCount = 16384

// nonceClass keeps frequent mutations from evicting the results of rare ones.
type nonceClass uint8

const (
	rejectedPublishes nonceClass = iota
	sequencedPositions
	otherMutations
	unsequencedPositions
	zoneChanges
	// nodeReports are what nodes report by themselves.
	nodeReports
	cancelledCalls
	// publisherSteps are no results, but the keys that each Publish.PublisherID has replayed.
	publisherSteps
	// Only its result stops the copy of a call without a time, so other commands must not evict one that can clear a zone or revive a key.
	undatedImmobilizations
	undatedMembershipChanges
	nonceClassCount
)

func (s *siteTable) getNonceClass(request *Request) nonceClass {
	positions, isPositions := request.Operation.(*SetPositions)
	switch {
	case request.AsPublish() != nil:
		return rejectedPublishes
	case isPositions && positions.SourceSequence != nil:
		return sequencedPositions
	}
	isUndated := request.CallTime == 0 && !request.hasCallReading()
	switch operation := request.Operation.(type) {
	case *SetPositions:
		return unsequencedPositions
	case *CloseZone, *ReleaseZone:
		return zoneChanges
	case *CancelCall:
		return cancelledCalls
	case *RecordConnections:
		return nodeReports
	case *Immobilize:
		if isUndated && operation.Duration != 0 {
			return undatedImmobilizations
		}
	case *Enroll, *EnrollBatch, *Remove, *ConfirmOriginal:
		if isUndated {
			return undatedMembershipChanges
		}
	}
	return otherMutations
}

// ComputeNonce returns the Request.Nonce that all copies of one call of a client share,
// whichever gateway they pass. The same callID with another request is another call.
func ComputeNonce(callID string, request *Request) uint64 {
	digest := sha256.Sum256(append(codec.AppendBytes(codec.AppendBytes(nil, callID), request.Caller), encodeHashedOperation(request)...))
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}

func encodeHashedOperation(request *Request) []byte {
	operation := request.Operation
	if request.AsPublish() != nil {
		publish := *request.AsPublish()
		publish.ResendAnswers = nil
		publish.Payload, publish.Resolved, publish.PublisherID, operation = nil, nil, 0, &publish
	}
	return slices.Concat(encodedKeys[reflect.TypeOf(operation)], encodeCBOR(&operation))
}

// nonceTable remembers the results of recent mutations, so that a delayed copy changes nothing.
type nonceTable struct {
	queues  [nonceClassCount][]nonceResult
	results map[uint64]*Error
	// details has the entries that are not zero, by nonce.
	details map[uint64]callDetails
}

type nonceResult struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
	Class nonceClass
	Err   *Error
}

func (t *nonceTable) findResult(nonce uint64) (result *Error, found bool) {
	result, found = t.results[nonce]
	return result, found
}

func (t *nonceTable) addResult(newResult nonceResult) {
	if newResult.Nonce == 0 || newResult.Class >= nonceClassCount {
		return
	}
	if t.results == nil {
		t.results = map[uint64]*Error{}
	}
	queue := t.queues[newResult.Class]
	if len(queue) == maxNonceCount {
		delete(t.results, queue[0].Nonce)
		delete(t.details, queue[0].Nonce)
		queue = queue[1:]
	}
	t.queues[newResult.Class], t.results[newResult.Nonce] = append(queue, newResult), newResult.Err
}
