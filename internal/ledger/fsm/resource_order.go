package fsm

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxResourceCount bounds resourceTable.Records. A full table forgets its older half.
const maxResourceCount = 16384

// resourceTable orders the calls that create and delete each protocol.Resource. It must outlast the resource,
// since a delayed creation would undo the deletion.
type resourceTable struct {
	Records map[protocol.Resource]resourceRecord `cbor:"1,keyasint,omitempty"`
	// Floor is the highest LastIndex of a forgotten record.
	Floor uint64 `cbor:"2,keyasint,omitempty"`
}

type resourceRecord struct {
	_ struct{} `cbor:",toarray"`
	// LastIndex is that of the last call with a result, a rejection included.
	LastIndex, DeletionIndex uint64
	// CreationNonce and CreationIndex belong to the last creation.
	CreationNonce, CreationIndex uint64
}

func (t *resourceTable) cloneTable() resourceTable {
	return resourceTable{Records: maps.Clone(t.Records), Floor: t.Floor}
}

// isDeletedAfter reports whether request, which has order, would create a resource whose deletion follows its ticket.
func (t *resourceTable) isDeletedAfter(request *protocol.Request, order protocol.CallOrder) bool {
	isDeleted := func(resource protocol.Resource) bool { return request.Ticket.Index < t.Records[resource].DeletionIndex }
	if order.MemberRule != protocol.EnrollsMember {
		return !order.DeletesResource && isDeleted(order.Resource)
	}
	batch, isBatch := request.Operation.(*protocol.EnrollBatch)
	isTransfer := isBatch && batch.RemovedFrom != ""
	return slices.ContainsFunc(order.Members, func(name string) bool {
		return isDeleted(protocol.ComputeNameResource(name)) || !isTransfer && isDeleted(protocol.ComputeDepartureResource(name))
	})
}

// recordDepartures precedes the import of next. A ledger refuses the name of another site's member until it has imported its
// removal, so an enrollment that has been delayed beyond that removal has a ticket from before the import.
func (s *State) recordDepartures(next *roster.Roster) {
	known := s.FindSite(next.Site)
	if known == nil || !s.IsNewerRoster(next) {
		return
	}
	for index := range next.Members {
		if member := &next.Members[index]; member.Removed && !known.Index.Removed().Contains(memberset.Index(index)) {
			s.Nonces.resources.makeRoom()
			s.Nonces.resources.Records[protocol.ComputeDepartureResource(member.Name)] = resourceRecord{LastIndex: s.Tickets.Index, DeletionIndex: s.Tickets.Index}
		}
	}
}

// recordCall follows the execution of request, which has order, as the command with index.
func (t *resourceTable) recordCall(request *protocol.Request, order protocol.CallOrder, index uint64, err *protocol.Error) {
	if order.Resource == 0 {
		return
	}
	record, isKnown := t.Records[order.Resource]
	if !isKnown {
		t.makeRoom()
	}
	record.LastIndex = index
	// The deletion of what does not exist yet counts too, since its creation may still be on its way.
	if order.DeletesResource && (err == nil || err.Code == protocol.NotFound) {
		record.DeletionIndex = index
	} else if !order.DeletesResource && err == nil {
		record.CreationNonce, record.CreationIndex = request.Nonce, index
	}
	t.Records[order.Resource] = record
}

func (t *resourceTable) makeRoom() {
	if t.Records == nil {
		t.Records = map[protocol.Resource]resourceRecord{}
	}
	if len(t.Records) < maxResourceCount {
		return
	}
	indexes := make([]uint64, 0, len(t.Records))
	for _, record := range t.Records {
		indexes = append(indexes, record.LastIndex)
	}
	slices.Sort(indexes)
	t.Floor = indexes[len(indexes)/2]
	maps.DeleteFunc(t.Records, func(_ protocol.Resource, record resourceRecord) bool { return record.LastIndex <= t.Floor })
}
