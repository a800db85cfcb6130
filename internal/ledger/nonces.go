package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// The ledger executes a call once, however many copies arrive. It remembers a bounded number of results, and an
// accepted publish until its purge. What it forgets raises a floor. The ticket of a copy precedes the commit of the
// original, so every copy meets either the result or a floor above its ticket.

// maxNonceCount bounds the remembered results of one class. The oldest is evicted first.
const maxNonceCount = 16384

// nonceClass keeps frequent mutations from evicting the results of rare ones.
type nonceClass uint8

const (
	// unacceptedPublishes are rejected or replayed. An accepted one is found by its key.
	unacceptedPublishes nonceClass = iota
	positionReports
	otherMutations
	zoneChanges
	// nodeReports are what nodes report by themselves.
	nodeReports
	cancelledCalls
	// publisherSteps are no results, but the keys that each Publish.PublisherID has replayed.
	publisherSteps
	nonceClassCount
)

func getNonceClass(operation Operation) nonceClass {
	switch operation.(type) {
	case *Publish:
		return unacceptedPublishes
	case *SetPositions:
		return positionReports
	case *CloseZone, *ReleaseZone:
		return zoneChanges
	case *CancelCall:
		return cancelledCalls
	case *RecordConnections:
		return nodeReports
	}
	return otherMutations
}

// ComputeNonce returns the Request.Nonce that all copies of one call of a client share,
// whichever gateway they pass. The same callID with another caller or operation is another call.
func ComputeNonce(callID string, request *Request) uint64 {
	operation := request.Operation
	if request.AsPublish() != nil {
		publish := *request.AsPublish()
		publish.ResendAnswers = nil
		publish.Payload, publish.Resolved, publish.PublisherID, operation = nil, nil, 0, &publish
	}
	call := codec.AppendBytes(codec.AppendBytes(nil, callID), request.Caller)
	digest := sha256.Sum256(slices.Concat(call, encodedKeys[reflect.TypeOf(operation)], encodeCBOR(&operation)))
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}

// nonceTable remembers the results of recent mutations, so that a delayed copy changes nothing.
type nonceTable struct {
	queues  [nonceClassCount][]uint64
	results map[uint64]nonceResult
	// floors has the Index of the last evicted result of each class.
	floors [nonceClassCount]uint64
}

type nonceResult struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
	Class nonceClass
	// Index is that of the command which executed the call.
	Index uint64
	Err   *Error
}

func (t *nonceTable) findResult(nonce uint64) (result *Error, found bool) {
	known, found := t.results[nonce]
	return known.Err, found
}

func (t *nonceTable) addResult(added nonceResult) {
	if _, isKnown := t.results[added.Nonce]; isKnown || added.Nonce == 0 || added.Class >= nonceClassCount {
		return
	}
	if t.results == nil {
		t.results = map[uint64]nonceResult{}
	}
	queue := t.queues[added.Class]
	if len(queue) == maxNonceCount {
		t.floors[added.Class] = t.results[queue[0]].Index
		delete(t.results, queue[0])
		queue = queue[1:]
	}
	t.queues[added.Class], t.results[added.Nonce] = append(queue, added.Nonce), added
}

// listResults returns the results in an order in which addResult restores the table.
func (t *nonceTable) listResults() []nonceResult {
	results := make([]nonceResult, 0, len(t.results))
	for _, queue := range t.queues {
		for _, nonce := range queue {
			results = append(results, t.results[nonce])
		}
	}
	return results
}

// recordCallResult makes err the result of every later copy of request.
func (s *state) recordCallResult(request *Request, err *Error) {
	s.nonces.addResult(nonceResult{Nonce: request.Nonce, Class: getNonceClass(request.Operation), Index: s.Tickets.Index, Err: err})
}

// recordReplayedCall covers a replay of e whose ticket the purge of e will not put below the sender's floor.
// isAcceptedPublish overrides that result until the purge.
func (s *state) recordReplayedCall(e *entry, request *Request) {
	if !request.Ticket.IsZero() && request.Ticket.MessageNumber >= e.number {
		s.recordCallResult(request, s.newForgottenCallError())
	}
}

// isAcceptedPublish reports whether request is a publish whose key belongs to a message that is not purged.
func (s *messageStore) isAcceptedPublish(request *Request) bool {
	return request.AsPublish() != nil && s.findKey(computeKey(request)) != nil
}

// isBelowFloor reports whether an earlier copy of request, which has a ticket, may be forgotten or cancelled.
func (s *state) isBelowFloor(request *Request) bool {
	if publish := request.AsPublish(); publish != nil && s.senders[publish.Sender] != nil &&
		request.Ticket.MessageNumber < s.senders[publish.Sender].purgedNumber {
		return true
	}
	return request.Ticket.Index < max(s.nonces.floors[getNonceClass(request.Operation)], s.nonces.floors[cancelledCalls])
}

func (s *stateCore) newForgottenCallError() *Error {
	return errorf(Gone, TicketParameter, "site %s no longer has the results of all calls since the ticket; "+
		"an earlier copy of the call may have taken effect, so check the state before a new call", s.siteName)
}
