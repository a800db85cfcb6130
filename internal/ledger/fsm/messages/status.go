package messages

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// blockerSearchDepth and MaxBlockerCount bound the work for Status.BlockedBy.
	blockerSearchDepth = 256
	// MaxBlockerCount bounds Status.BlockedBy.
	MaxBlockerCount = 8
)

// SummarizeStatus returns the status of e without Sites and BlockedBy. visitSite, if set, receives each site's part.
func (e *Entry) SummarizeStatus(visitSite func(protocol.SiteStatus)) protocol.Status {
	header, current := &e.Header, e.Progress
	_, thresholdCount := e.countRequired()
	status := protocol.Status{
		ID: header.GetID(), Number: e.Number, Priority: header.Priority, MinFormat: header.MinFormat, Size: header.Size,
		Digest: header.Digest, ContentType: header.ContentType, Subject: header.Subject, Attributes: header.Attributes,
		Outcome: e.GetOutcome(protocol.LevelDelivered), AppliedOutcome: e.GetOutcome(protocol.LevelApplied), ThresholdCount: thresholdCount,
		AcceptedAt: e.acceptedAt.ToTime(), CompletedAt: current.completedAt.ToTime(),
		ExpiresAt: (e.acceptedAt + ledgertime.Wall(e.Retention)).ToTime(),
		Retention: e.Retention, Expired: current.IsExpired(), Superseded: current.isSuperseded,
	}
	if current.IsExpired() && current.expiry.at.ToTime().Before(status.ExpiresAt) {
		status.ExpiresAt = max(current.expiry.at, e.acceptedAt).ToTime()
	}
	for _, d := range e.AllDeliveries {
		inSite := protocol.SiteStatus{
			Site: d.Site.Name, RosterVersion: d.rosterVersion,
			Targets: d.Receipts.CountStates(d.Record.Targets), Required: d.Receipts.CountStates(d.Record.Required),
		}
		status.Targets.AddCounts(inSite.Targets, 1)
		status.Required.AddCounts(inSite.Required, 1)
		if visitSite != nil {
			visitSite(inSite)
		}
	}
	if r := current.GetResolution(); r != nil {
		status.Unresolved, status.Cause = r.DescribeSites(), e.findSelectionFailure(status.Required.Total)
		for _, u := range r.Unresolved {
			if u.HasEveryTarget && status.Outcome == protocol.OutcomeComplete { // The receipts that do not count no longer explain anything.
				status.Unresolved.Unverified = slices.DeleteFunc(status.Unresolved.Unverified, func(name string) bool { return name == u.Site.Name })
			}
		}
	}
	return status
}

// GetStatus returns the whole status of e, with its sites and the messages that block it.
func (s *Store) GetStatus(e *Entry) *protocol.Status {
	sites := make([]protocol.SiteStatus, 0, e.Progress.CountDeliveries())
	status := e.SummarizeStatus(func(inSite protocol.SiteStatus) { sites = append(sites, inSite) })
	status.Sites, status.ResultCount = sites, s.Results.CountFailed(status.ID)
	if status.Targets.Pending == 0 {
		return &status
	}
	origin := s.Senders[e.Header.Sender]
	position, _ := origin.SearchSequence(e.GetSerial().Sequence)
	start, _ := origin.SearchSequence(e.Header.Sequence - min(e.Header.Sequence, blockerSearchDepth))
	for _, earlier := range slices.Backward(origin.Entries[start:position]) {
		if len(status.BlockedBy) < MaxBlockerCount && earlier.Header.Priority > e.Header.Priority && sharePendingTarget(earlier, e) {
			status.BlockedBy = append(status.BlockedBy, earlier.GetID())
		}
	}
	status.BlockedBy = append(status.BlockedBy, s.Archive.listBlockers(origin, e, MaxBlockerCount-len(status.BlockedBy))...)
	for _, d := range e.AllDeliveries {
		if blocker := s.Backlogs.findBlocker(e, &d); blocker != nil && len(status.BlockedBy) < MaxBlockerCount && !slices.Contains(status.BlockedBy, *blocker) {
			status.BlockedBy = append(status.BlockedBy, *blocker)
		}
	}
	slices.SortFunc(status.BlockedBy, func(a, b message.ID) int { return a.Serial.Compare(b.Serial) })
	return &status
}

func sharePendingTarget(earlier, later *Entry) bool {
	for _, d := range earlier.AllDeliveries {
		if pending := d.Receipts.GetPending(); !pending.IsEmpty() {
			if other, isTargeted := later.FindDelivery(d.Site); isTargeted && other.Receipts.GetPending().Intersects(pending) {
				return true
			}
		}
	}
	return false
}

// ClampLimit returns defaultLimit unless requested is positive, and at most maxLimit.
func ClampLimit(requested, defaultLimit, maxLimit int) int {
	return min(cmp.Or(max(requested, 0), defaultLimit), maxLimit)
}
