package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/feed"
)

// KeptLeaseRecordCount is the number of the feed's last records that purgeLeaseRecords leaves for relays that lag.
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
	head := s.Own.Feed.Head()
	if head >= s.Own.Feed.Base.PurgedThrough+2*KeptLeaseRecordCount && s.GetOldestHistoryStart() == ledgertime.NeverDue {
		s.appendRecord(s.Own, &feed.Record{Kind: feed.Purge, Reference: head - KeptLeaseRecordCount})
	}
}
