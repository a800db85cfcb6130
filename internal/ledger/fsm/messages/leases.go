package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/feed"
)

// KeptLeaseRecordCount is the least number of the feed's last records that purgeLeaseRecords leaves for relays that lag.
const KeptLeaseRecordCount = 4096

// SetSiteHold sets whether relays refuse a lease to every member of the site.
func (s *Store) SetSiteHold(isHeld bool) {
	current := s.Own.Feed.Base.Leases.GetSiteBlocks()
	next := current &^ feed.Held
	if isHeld {
		next |= feed.Held
	}
	if next != current {
		s.AppendLeaseChange(feed.LeaseChange{IsSiteWide: true, Terms: feed.LeaseTerms{Blocks: next}})
	}
}

// AppendLeaseChange appends change to the own site's feed.
func (s *Store) AppendLeaseChange(change feed.LeaseChange) {
	s.appendRecord(s.Own, &feed.Record{Kind: feed.Lease, Lease: &change})
	s.purgeLeaseRecords()
}

// purgeLeaseRecords bounds the feed of a site in which no message expires. Otherwise the next purge of messages does.
func (s *Store) purgeLeaseRecords() {
	// A copy or a checkpoint that a purge has passed starts again, which costs as much as the history is long.
	const messagesPerKeptRecord = 4
	head, keptCount := s.Own.Feed.Head(), feed.Position(max(KeptLeaseRecordCount, s.CountMessages()/messagesPerKeptRecord))
	if head >= s.Own.Feed.Base.PurgedThrough+2*keptCount && s.GetOldestHistoryStart() == ledgertime.NeverDue {
		s.appendRecord(s.Own, &feed.Record{Kind: feed.Purge, Reference: head - keptCount})
	}
}
