package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// blockerSearchDepth and maxBlockerCount bound the work for Status.BlockedBy.
	blockerSearchDepth = 256
	maxBlockerCount    = 8
	// maxListScanCount bounds the messages that one page of a list examines.
	maxListScanCount = 20_000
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
		Expired:   current.isExpired(), Superseded: current.isSuperseded,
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
	}
	return status
}

func (s *state) getStatus(e *entry) *Status {
	sites := make([]SiteStatus, 0, e.progress.countDeliveries())
	status := e.summarizeStatus(func(inSite SiteStatus) { sites = append(sites, inSite) })
	status.Sites = sites
	if status.Targets.Pending == 0 {
		return &status
	}
	origin := s.senders[e.header.Sender]
	position, _ := origin.searchSequence(e.getSerial().Sequence)
	for _, earlier := range slices.Backward(origin.entries[max(position-blockerSearchDepth, 0):position]) {
		if len(status.BlockedBy) < maxBlockerCount && earlier.header.Priority > e.header.Priority && sharePendingTarget(earlier, e) {
			status.BlockedBy = append(status.BlockedBy, earlier.getID())
		}
	}
	for _, d := range e.allDeliveries {
		if blocker := s.findBacklogBlocker(e, &d); blocker != nil && len(status.BlockedBy) < maxBlockerCount && !slices.Contains(status.BlockedBy, *blocker) {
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

func (s *state) listMessages(query *ListQuery) (*MessageList, *Error) {
	isTargeted, err := s.newPeerFilter(query.Peer)
	if err != nil {
		return nil, err
	}
	candidates := s.listCandidates(query)
	list, limit := &MessageList{}, clampLimit(query.Limit, DefaultListLimit, MaxListLimit)
	for position, e := range slices.Backward(candidates) {
		if len(list.Messages) == limit || len(candidates)-position > maxListScanCount {
			list.Next = e.number + 1
			break
		}
		if (query.Sender != "" || !e.isZoneMessage()) && (query.Outcome == nil || e.getOutcome(LevelDelivered) == *query.Outcome) && isTargeted(e) {
			list.Messages = append(list.Messages, e.summarizeStatus(nil))
		}
	}
	return list, nil
}

func (s *state) listCandidates(query *ListQuery) []*entry {
	candidates := s.entries
	if query.Sender != "" {
		candidates = nil
		if origin := s.senders[query.Sender]; origin != nil {
			candidates = origin.entries
		}
	}
	if query.Before != 0 {
		end, _ := searchNumber(candidates, query.Before)
		candidates = candidates[:end]
	}
	return candidates
}

// newPeerFilter returns a test for messages that target the member NAME or SITE/NAME, or all messages if name is empty.
func (s *state) newPeerFilter(name string) (func(*entry) bool, *Error) {
	if name == "" {
		return func(*entry) bool { return true }, nil
	}
	siteName, memberName, isQualified := strings.Cut(name, "/")
	if !isQualified {
		memberName = name
	}
	homes := slices.DeleteFunc(slices.Clone(s.sites), func(home *site) bool {
		_, found := home.getRoster().FindLatest(memberName)
		return !found || isQualified && home.name != siteName
	})
	switch {
	case len(homes) == 0:
		return nil, errorf(Invalid, "peer", "peer %q is not a member of any site", name)
	case len(homes) > 1:
		return nil, errorf(Conflict, "peer", "peer %q belongs to current or removed members of the sites %s and %s; write it as SITE/NAME", name, homes[0].name, homes[1].name)
	}
	index, _ := homes[0].getRoster().FindLatest(memberName)
	return func(e *entry) bool {
		d, isTargeted := e.findDelivery(homes[0])
		return isTargeted && d.record.Targets.Contains(index)
	}, nil
}

func clampLimit(requested, defaultLimit, maxLimit int) int {
	return min(cmp.Or(max(requested, 0), defaultLimit), maxLimit)
}
