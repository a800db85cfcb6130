package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// blockerSearchDepth and maxBlockerCount bound the work for Status.BlockedBy.
	blockerSearchDepth = 256
	maxBlockerCount    = 8
)

// addCounts adds other, or with sign -1 subtracts it.
func (c *Counts) addCounts(other Counts, sign int) {
	c.Total += sign * other.Total
	c.Delivered += sign * other.Delivered
	c.Pending += sign * other.Pending
	c.Refused += sign * other.Refused
	c.Applied += sign * other.Applied
}

// summarizeStatus returns the status of e without Sites and BlockedBy. visitSite, if set, receives each site's part.
func (e *entry) summarizeStatus(visitSite func(SiteStatus)) Status {
	header, current := &e.header, e.progress
	_, thresholdCount := e.countRequired()
	status := Status{
		ID: header.GetID(), Number: e.number, Priority: header.Priority, MinFormat: header.MinFormat, Size: header.Size,
		Digest: header.Digest, ContentType: header.ContentType, Subject: header.Subject, Attributes: header.Attributes,
		Outcome: e.getOutcome(LevelDelivered), AppliedOutcome: e.getOutcome(LevelApplied), ThresholdCount: thresholdCount,
		AcceptedAt: e.acceptedAt.toTime(), CompletedAt: current.completedAt.toTime(),
		ExpiresAt: (e.acceptedAt + wallTime(e.retention)).toTime(),
		Retention: e.retention, Expired: current.isExpired(), Superseded: current.isSuperseded,
	}
	if current.isExpired() && current.expiry.at.toTime().Before(status.ExpiresAt) {
		status.ExpiresAt = max(current.expiry.at, e.acceptedAt).toTime()
	}
	for _, d := range e.allDeliveries {
		inSite := SiteStatus{
			Site: d.site.name, RosterVersion: d.rosterVersion,
			Targets: d.receipts.countStates(d.record.Targets), Required: d.receipts.countStates(d.record.Required),
		}
		status.Targets.addCounts(inSite.Targets, 1)
		status.Required.addCounts(inSite.Required, 1)
		if visitSite != nil {
			visitSite(inSite)
		}
	}
	if r := current.getResolution(); r != nil {
		status.Unresolved, status.Cause = r.describeSites(), e.findSelectionFailure(status.Required.Total)
		for _, u := range r.unresolved {
			if u.hasEveryTarget && status.Outcome == OutcomeComplete { // The receipts that do not count no longer explain anything.
				status.Unresolved.Unverified = slices.DeleteFunc(status.Unresolved.Unverified, func(name string) bool { return name == u.site.name })
			}
		}
	}
	return status
}

func (s *messageStore) getStatus(e *entry) *Status {
	sites := make([]SiteStatus, 0, e.progress.countDeliveries())
	status := e.summarizeStatus(func(inSite SiteStatus) { sites = append(sites, inSite) })
	status.Sites = sites
	if status.Targets.Pending == 0 {
		return &status
	}
	origin := s.senders[e.header.Sender]
	position, _ := origin.searchSequence(e.getSerial().Sequence)
	start, _ := origin.searchSequence(e.header.Sequence - min(e.header.Sequence, blockerSearchDepth))
	for _, earlier := range slices.Backward(origin.entries[start:position]) {
		if len(status.BlockedBy) < maxBlockerCount && earlier.header.Priority > e.header.Priority && sharePendingTarget(earlier, e) {
			status.BlockedBy = append(status.BlockedBy, earlier.getID())
		}
	}
	status.BlockedBy = append(status.BlockedBy, s.archive.listBlockers(origin, e, maxBlockerCount-len(status.BlockedBy))...)
	for _, d := range e.allDeliveries {
		if blocker := s.backlogs.findBlocker(e, &d); blocker != nil && len(status.BlockedBy) < maxBlockerCount && !slices.Contains(status.BlockedBy, *blocker) {
			status.BlockedBy = append(status.BlockedBy, *blocker)
		}
	}
	slices.SortFunc(status.BlockedBy, func(a, b message.ID) int { return a.Serial.Compare(b.Serial) })
	return &status
}

func sharePendingTarget(earlier, later *entry) bool {
	for _, d := range earlier.allDeliveries {
		if pending := d.receipts.getPending(); !pending.IsEmpty() {
			if other, isTargeted := later.findDelivery(d.site); isTargeted && other.receipts.getPending().Intersects(pending) {
				return true
			}
		}
	}
	return false
}

func clampLimit(requested, defaultLimit, maxLimit int) int {
	return min(cmp.Or(max(requested, 0), defaultLimit), maxLimit)
}
