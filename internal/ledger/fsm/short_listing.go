package fsm

import "github.com/kernwick/kernwick/internal/ledger/protocol"

const (
	// maxShortListingLength is the number of members or peers that take about as long to list as a request takes to reach the leader.
	maxShortListingLength = 128
	// maxShortSelectorBytes bounds a selector that IsLongListing parses.
	maxShortSelectorBytes = 512
)

// IsLongListing reports whether request is a listing whose work may be far more than that of a status.
func (s *State) IsLongListing(request *protocol.Request) bool {
	switch query := request.Operation.(type) {
	case *protocol.MembersQuery:
		if len(query.Selector) > maxShortSelectorBytes {
			return true
		}
		selected, _ := s.SelectMembers(query) // An error selects none.
		return selected.Len() > maxShortListingLength
	case *protocol.PeersQuery:
		targetCount := 0
		if e, err := s.FindEntry(query.ID); err == nil {
			for _, delivery := range e.AllDeliveries {
				targetCount += delivery.Record.Targets.Len()
			}
		}
		return targetCount > maxShortListingLength
	default:
		return request.IsListing()
	}
}
