package fsm

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The ledger executes a call once, however many copies arrive. It remembers a bounded number of results, and an
// accepted publish until its purge. What it forgets raises a floor. The ticket of a copy precedes the commit of the
// original, so every copy meets either the result or a floor above its ticket.

// MaxNonceCount bounds the remembered results of one class. The oldest is evicted first.
const MaxNonceCount = 16384

// nonceClass keeps frequent mutations from evicting the results of rare ones.
type nonceClass uint8

const (
	// unacceptedPublishes are rejected or replayed. An accepted one is found by its key.
	unacceptedPublishes nonceClass = iota
	positionReports
	otherMutations
	// ZoneChanges are the calls that close and release zones.
	ZoneChanges
	// nodeReports are what nodes report by themselves.
	nodeReports
	cancelledCalls
	// publisherSteps are no results, but the keys that each Publish.PublisherID has replayed.
	publisherSteps
	// unticketedPublishes are accepted ones that no floor covers. Their result is a 410, which is stored as no error.
	unticketedPublishes
	nonceClassCount
)

func getNonceClass(operation protocol.Operation) nonceClass {
	switch operation.(type) {
	case *protocol.Publish:
		return unacceptedPublishes
	case *protocol.SetPositions:
		return positionReports
	case *protocol.CloseZone, *protocol.ReleaseZone:
		return ZoneChanges
	case *protocol.CancelCall:
		return cancelledCalls
	case *protocol.InstallPlan, *protocol.RecordConnections:
		return nodeReports
	}
	return otherMutations
}

// nonceTable remembers the results of recent mutations, so that a delayed copy changes nothing.
type nonceTable struct {
	queues  [nonceClassCount][]uint64
	Results map[uint64]NonceResult
	// floors has the Index of the last evicted result of each class.
	floors    [nonceClassCount]uint64
	resources resourceTable
	// purgedBefore is the highest Command.PurgeBefore.
	purgedBefore ledgertime.Lower
}

// NonceResult is the remembered result of one call.
type NonceResult struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
	Class nonceClass
	// Index is that of the command which executed the call.
	Index uint64
	Err   *protocol.Error
}

func (t *nonceTable) FindResult(nonce uint64) (result *protocol.Error, found bool) {
	known, found := t.Results[nonce]
	return known.Err, found
}

func (t *nonceTable) AddResult(added NonceResult) {
	if _, isKnown := t.Results[added.Nonce]; isKnown || added.Nonce == 0 || added.Class >= nonceClassCount {
		return
	}
	if t.Results == nil {
		t.Results = map[uint64]NonceResult{}
	}
	queue := t.queues[added.Class]
	if len(queue) == MaxNonceCount {
		t.floors[added.Class] = max(t.floors[added.Class], t.Results[queue[0]].Index)
		delete(t.Results, queue[0])
		queue = queue[1:]
	}
	t.queues[added.Class], t.Results[added.Nonce] = append(queue, added.Nonce), added
}

// listResults returns the results in an order in which AddResult restores the table.
func (t *nonceTable) listResults() []NonceResult {
	results := make([]NonceResult, 0, len(t.Results))
	for _, queue := range t.queues {
		for _, nonce := range queue {
			results = append(results, t.Results[nonce])
		}
	}
	return results
}

// recordCallResult makes err the result of every later copy of request.
func (s *State) recordCallResult(request *protocol.Request, err *protocol.Error) {
	s.Nonces.AddResult(NonceResult{Nonce: request.Nonce, Class: getNonceClass(request.Operation), Index: s.Tickets.Index, Err: err})
}

// recordAcceptedCall keeps a copy of an accepted publish without a ticket from being executed after the purge of its message.
func (s *State) recordAcceptedCall(request *protocol.Request) {
	if request.Ticket.IsZero() {
		s.Nonces.AddResult(NonceResult{Nonce: request.Nonce, Class: unticketedPublishes, Index: s.Tickets.Index})
	}
}

// recallResult returns the result of an earlier copy of request. It restores that of the last creation of a resource, which outlasts its eviction.
func (s *State) recallResult(request *protocol.Request, order protocol.CallOrder) (result *protocol.Error, found bool) {
	if last := s.Nonces.resources.Records[order.Resource]; last.CreationNonce == request.Nonce {
		s.Nonces.AddResult(NonceResult{Nonce: request.Nonce, Class: getNonceClass(request.Operation), Index: last.CreationIndex})
	}
	known, found := s.Nonces.Results[request.Nonce]
	if found && known.Class == unticketedPublishes {
		return s.NewForgottenCallError(), true
	}
	return known.Err, found
}

// recordReplayedCall covers a replay of e whose ticket the purge of e will not put below the sender's floor.
// IsAcceptedPublish overrides that result until the purge.
func (s *State) recordReplayedCall(e *messages.Entry, request *protocol.Request) {
	s.recordAcceptedCall(request)
	if !request.Ticket.IsZero() && request.Ticket.MessageNumber >= e.Number {
		s.recordCallResult(request, s.NewForgottenCallError())
	}
}

// isBelowFloor reports whether an earlier copy of request, which has a ticket, may be forgotten or cancelled.
func (s *State) isBelowFloor(request *protocol.Request, order protocol.CallOrder) bool {
	if publish := request.AsPublish(); publish != nil && s.Senders[publish.Sender] != nil &&
		request.Ticket.MessageNumber < s.Senders[publish.Sender].PurgedNumber {
		return true
	}
	floor := s.Nonces.floors[getNonceClass(request.Operation)]
	if order.Resource != 0 {
		// The calls of other resources do not outdate the ticket, so a door that is long idle needs no second attempt.
		floor = min(floor, s.Nonces.resources.Records[order.Resource].LastIndex)
	}
	if order.Resource != 0 || order.MemberRule == protocol.EnrollsMember {
		floor = max(floor, s.Nonces.resources.Floor)
	}
	return request.Ticket.Index < max(floor, s.Nonces.floors[cancelledCalls])
}

// explainFloor returns the refusal of a request that isBelowFloor. A message expires after its acceptance,
// so none that was accepted since purgedBefore is purged, and a publish that is younger than that has no forgotten message.
func (s *State) explainFloor(request *protocol.Request) *protocol.Error {
	err := s.NewForgottenCallError()
	if request.AsPublish() != nil {
		err.RememberedFor = time.Duration(s.Stamp.Lower - s.Nonces.purgedBefore)
	}
	return err
}

// CheckTicket decides whether request, of which no earlier copy is known, may take effect.
func (s *State) CheckTicket(request *protocol.Request) *protocol.Error {
	order, issued := protocol.DescribeOrder(request.Operation), request.Ticket
	switch {
	case issued.IsZero() && order.RequiresTicket:
		return protocol.NewTicketRequiredError(s.SiteName)
	case issued.IsZero():
		return nil
	case !s.Tickets.CanOrder(issued):
		return protocol.Errorf(protocol.Gone, protocol.TicketParameter, "the ticket is not from the current history of site %s; "+
			"an earlier copy of the call may have taken effect, so check the state before a new call", s.SiteName)
	case s.isBelowFloor(request, order):
		return s.explainFloor(request)
	case s.Nonces.resources.isDeletedAfter(request, order):
		return protocol.Errorf(protocol.PreconditionFailed, protocol.TicketParameter, "site %s has a release, deletion or removal that is later than the ticket, "+
			"and that the call would undo; check the state, then repeat the call with a new ticket", s.SiteName)
	case order.NeedsTicketTime && (issued.Timeline != s.Timeline || ledgertime.Upper(issued.Time) > s.Stamp.Upper):
		return protocol.Errorf(protocol.PreconditionFailed, protocol.TicketParameter, "the ledger of site %s cannot tell the age of the ticket, "+
			"as after a cold start; take a new ticket, then measure or check again", s.SiteName)
	}
	return s.CheckOrder(order, issued.Index)
}
