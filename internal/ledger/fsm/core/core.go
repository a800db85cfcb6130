package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// ComputeDeadline returns the upper time at which duration, counted from the current command, ends.
func (s *StateCore) ComputeDeadline(duration time.Duration) ledgertime.Upper {
	return s.Stamp.Upper + ledgertime.Upper(duration)
}

// Observer receives the changes of feeds and rosters, and the audit events.
type Observer interface {
	HandleFeedChange(site string)
	HandleRosterChange()
	// ShareRoster returns an equal roster, which may be one that is in memory anyway.
	ShareRoster(*roster.Roster) *roster.Roster
	// HandleAuditEvent must not retain the pointer.
	HandleAuditEvent(*audit.Event)
}

// SiteTable has the rosters of all sites, and the selectors over them.
type SiteTable struct {
	*StateCore
	// Sites is sorted by name. own is nil until the site's roster is committed.
	Sites     []*Site
	Own       *Site
	selectors selectorCache
	// selectorBytes is the length of all keys of selectors.
	selectorBytes int
	allowedSites  map[allowedSitesKey][]*Site
}

// StateCore has what every part needs: ledger time, the epoch, and the receiver of effects.
type StateCore struct {
	Scalars
	SiteName string
	Observer Observer
	// AppliedAt is the time of the command in progress on this replica's clock. Nothing replicated depends on it.
	AppliedAt monotonic.Time
	// Commits dates the changes from which clearance waits for a robot. A snapshot has it beside Scalars.
	Commits           permit.CommitLog
	clearanceVersions clearanceVersions
	// lastEvent saves the allocation of each audit event.
	lastEvent audit.Event
}

// Scalars is the part of the state that a snapshot copies by value.
type Scalars struct {
	Epoch    message.Epoch `cbor:"Epoch"`
	Charters charterState  `cbor:"Charters,omitzero"`
	// NeedsEpoch is set from a cold start or a founding until the next epoch begins.
	NeedsEpoch bool `cbor:"NeedsEpoch"`
	// LeavingVoters are the voters of the roster that an unfinished change replaces.
	LeavingVoters []string `cbor:"LeavingVoters,omitempty"`
	// Stamp belongs to the last applied command.
	Stamp   ledgertime.Stamp `cbor:"Stamp"`
	History Inheritance      `cbor:"History"`
	Phase   PhaseState       `cbor:"Phase,omitzero"`
	// LastNumber is the number of the last accepted message. Retention runs for those through StartedThrough.
	LastNumber     uint64 `cbor:"LastNumber"`
	StartedThrough uint64 `cbor:"StartedThrough"`
	// Timeline is that of each Time that is still comparable with Stamp.
	Timeline uint64 `cbor:"Timeline,omitempty"`
	// Tickets numbers the commands, and Order has the indexes with which tickets are compared.
	Tickets ticket.Log `cbor:"Tickets,omitzero"`
	Order   siteOrder  `cbor:"Order,omitzero"`
	// AuditHead is the last audit event.
	AuditHead audit.Position `cbor:"AuditHead"`
	// PageLength is that of the last archival. While it is 0, the state has no pages.
	PageLength int `cbor:"PageLength,omitempty"`
	// InterruptedAt is the time of the last command before the last resumption, or 0.
	InterruptedAt ledgertime.Wall `cbor:"InterruptedAt,omitempty"`
	// LastFailedAt is, by priority, when a message of the site's senders last failed, or 0. It serves only monitoring.
	LastFailedAt [message.Bulk + 1]ledgertime.Wall `cbor:"LastFailedAt,omitzero"`
	// Losses is replaced, never modified.
	Losses []audit.Loss `cbor:"Losses,omitempty"`
	// AnsweredMembers is by site. It is replaced, never modified.
	AnsweredMembers map[string]AnsweredMembers `cbor:"AnsweredMembers,omitempty"`
	// UncheckedNames is by site. It is replaced, never modified.
	UncheckedNames map[string]UncheckedNames `cbor:"UncheckedNames,omitempty"`
	// Withholdings is replaced, never modified.
	Withholdings []Withholding `cbor:"Withholdings,omitempty"`
	// UnfinishedRemovals is replaced, never modified.
	UnfinishedRemovals []UnfinishedRemoval `cbor:"UnfinishedRemovals,omitempty"`
	// Replacements is in order of RosterVersion within a site. It is replaced, never modified.
	Replacements []protocol.Replacement `cbor:"Replacements,omitempty"`
}

// Site is a target site: its roster as this ledger knows it, and its feed.
type Site struct {
	Name  string
	Index *roster.LabelIndex
	Feed  *feed.Feed
}

// GetRoster returns the committed roster, which the caller must not modify.
func (s *Site) GetRoster() *roster.Roster { return s.Index.Roster() }

// NewSiteTable returns the empty table of the ledger of SiteName.
func NewSiteTable(siteName string, observer Observer) *SiteTable {
	return &SiteTable{
		StateCore: &StateCore{SiteName: siteName, Observer: observer},
		selectors: selectorCache{}, allowedSites: map[allowedSitesKey][]*Site{},
	}
}

func (s *SiteTable) searchSite(name string) (position int, found bool) {
	return slices.BinarySearchFunc(s.Sites, name, func(candidate *Site, target string) int { return cmp.Compare(candidate.Name, target) })
}

// FindSite returns nil for an unknown name.
func (s *SiteTable) FindSite(name string) *Site {
	if position, found := s.searchSite(name); found {
		return s.Sites[position]
	}
	return nil
}

// ListRosters returns the committed rosters in order of site.
func (s *SiteTable) ListRosters() []*roster.Roster {
	rosters := make([]*roster.Roster, len(s.Sites))
	for i, target := range s.Sites {
		rosters[i] = target.GetRoster()
	}
	return rosters
}

// SetApplyTime precedes each command. now is on this replica's clock, and follows the commit of that command.
func (s *StateCore) SetApplyTime(now monotonic.Time) { s.AppliedAt = now }
