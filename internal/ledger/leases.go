package ledger

import (
	"github.com/kernwick/kernwick/internal/model/feed"
)

// keptLeaseRecordCount is the number of the feed's last records that purgeLeaseRecords leaves for relays that lag.
const keptLeaseRecordCount = 4096

// setSiteHold sets whether relays refuse a lease to every member of the site.
func (s *messageStore) setSiteHold(isHeld bool) {
	current := s.own.feed.Base.Leases.GetSiteBlocks()
	next := current &^ feed.Held
	if isHeld {
		next |= feed.Held
	}
	if next != current {
		s.appendLeaseChange(feed.LeaseChange{IsSiteWide: true, Terms: feed.LeaseTerms{Blocks: next}})
	}
}

func (s *messageStore) appendLeaseChange(change feed.LeaseChange) {
	s.appendRecord(s.own, &feed.Record{Kind: feed.Lease, Lease: &change})
	s.purgeLeaseRecords()
}

// purgeLeaseRecords bounds the feed of a site in which no message expires. Otherwise the next purge of messages does.
func (s *messageStore) purgeLeaseRecords() {
	head := s.own.feed.Head()
	if head >= s.own.feed.Base.PurgedThrough+2*keptLeaseRecordCount && s.getOldestHistoryStart() == neverDue {
		s.appendRecord(s.own, &feed.Record{Kind: feed.Purge, Reference: head - keptLeaseRecordCount})
	}
}
