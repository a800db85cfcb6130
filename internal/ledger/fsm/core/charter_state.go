package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/history"
)

// charterState is what the state keeps of the charters in its log. Its slices are replaced, never modified.
type charterState struct {
	History history.Identity `cbor:"1,keyasint,omitzero"`
	// Bases has, for each history that a later one continued, the last entry that it contributed.
	Bases []charter.LogEnd `cbor:"2,keyasint,omitempty"`
	// LostLogs has the last logs for which the ledger has returned to held.
	LostLogs []LostLog `cbor:"4,keyasint,omitempty"`
	// HasLostLog means that this history, or one that it continues, began from the gateways' files or from a backup.
	HasLostLog bool `cbor:"5,keyasint,omitempty"`
	// ExcludedFromRestore names the voters that the last restore has excluded, whose logs nobody has compared with its file.
	ExcludedFromRestore []string `cbor:"6,keyasint,omitempty"`
	// Pending is the charter, without its roster and removals, until the history's first epoch.
	Pending *charter.Charter `cbor:"3,keyasint,omitempty"`
}

// GetHistory returns the history that the last applied entry belongs to.
func (s *StateCore) GetHistory() history.Identity { return s.Charters.History }

// HasCharterSites reports whether the state has the roster of each site that a pending charter names.
// Without one of them, a message could be complete although members of that site never got it.
func (s *SiteTable) HasCharterSites() bool {
	pending := s.Charters.Pending
	return pending == nil || !slices.ContainsFunc(pending.Sites, func(name string) bool { return s.FindSite(name) == nil })
}

// HasEntriesOf reports whether this history has continued every entry that a log with end can have committed.
func (s *StateCore) HasEntriesOf(end charter.LogEnd) bool {
	return end.IsEmpty() || slices.ContainsFunc(s.Charters.Bases, func(base charter.LogEnd) bool {
		return base.History == end.History && end.Position.Compare(base.Position) <= 0
	})
}

// LostLog is the log of an excluded voter that goes beyond the base.
type LostLog struct {
	Voter string         `cbor:"1,keyasint"`
	End   charter.LogEnd `cbor:"2,keyasint"`
}
