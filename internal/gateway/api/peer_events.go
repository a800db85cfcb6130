package api

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// peerStream converts a ledger's event watch to groups of peers that have the same state.
type peerStream struct {
	*eventStream
	format client.PeerFormat
	level  protocol.Level
	sites  map[string]*siteState
	// unresolved is as of the last progress event.
	unresolved protocol.UnresolvedSites
}

// siteState is what a stream remembers of one target site, to give each change its whole state.
type siteState struct {
	site   string
	roster *roster.Roster
	// formerNames takes precedence over roster.
	formerNames map[memberset.Index]string

	required, delivered, applied memberset.Set
	refusals                     []protocol.Refusal
}

func (x *exchange) streamPeers() error {
	stream := &peerStream{
		eventStream: newEventStream(x),
		format:      parseParameter(&x.query, "format", client.PeerNames, parsePeerFormat),
		level:       x.query.getLevel(),
		sites:       map[string]*siteState{},
	}
	id, err := x.getMessageID()
	if err != nil {
		return err
	}
	request := &protocol.Request{Operation: &protocol.EventsQuery{ID: id, SkipApplied: stream.level != protocol.LevelApplied}}
	return stream.finishStream(x.watchLedger(stream.startWatch(), id.Sender.Site(), request, ledgerTimeout, stream.handleResponse))
}

func parsePeerFormat(text string) (client.PeerFormat, error) {
	if format := client.PeerFormat(text); format == client.PeerNames || format == client.PeerRanges {
		return format, nil
	}
	return "", fmt.Errorf("format %q must be names or ranges", text)
}

func (s *peerStream) handleResponse(response *protocol.Response) (keepGoing bool) {
	events, hasChanges := response.Events, false
	for i := range events.Sites {
		changes := &events.Sites[i]
		if events.IsInitial || s.sites[changes.Site] == nil {
			s.sites[changes.Site] = &siteState{site: changes.Site, required: changes.Required, roster: s.findRoster(changes)}
		}
		s.sites[changes.Site].formerNames = response.FormerNames[changes.Site]
		visibleLength := s.batch.Len()
		s.appendChanges(s.sites[changes.Site], changes)
		hasChanges = hasChanges || s.batch.Len() > visibleLength
		if !s.claims.AllowsSite(changes.Site) {
			s.batch.Truncate(visibleLength) // Such targets count only in the progress.
		}
	}
	if !hasChanges && !events.IsInitial && response.Unresolved.IsOpen == s.unresolved.IsOpen && slices.Equal(response.Unresolved.Names, s.unresolved.Names) {
		return true
	}
	s.unresolved = response.Unresolved
	outcome := events.Outcome
	if s.level == protocol.LevelApplied {
		outcome = events.AppliedOutcome
	}
	appendEvent(s.eventStream, client.EventProgress, client.Progress{
		Outcome: client.Outcome(outcome.String()), Pending: events.PendingCount, UnresolvedSites: s.unresolved.Names,
	})
	return (events.PendingCount > 0 || s.unresolved.IsOpen || s.isAwaitingApplied()) && s.flushEvents()
}

// findRoster returns a roster that names every target, unless gossip is late.
func (s *peerStream) findRoster(changes *protocol.SiteEvents) (found *roster.Roster) {
	if s.format == client.PeerRanges {
		return nil
	}
	var lastIndex memberset.Index
	for lastIndex = range changes.Targets.All() {
	}
	s.waitForRosters(func(rosters []*roster.Roster) bool {
		found = roster.FindSite(changes.Site, rosters)
		return found != nil && found.GetMember(lastIndex) != nil
	})
	return found
}

func (s *peerStream) appendChanges(site *siteState, changes *protocol.SiteEvents) {
	site.delivered.AddAll(changes.Delivered)
	site.refusals = append(site.refusals, changes.Refusals...)
	pending := changes.Targets.Difference(changes.Delivered)
	for _, refusal := range changes.Refusals {
		pending.RemoveAll(refusal.Members)
	}
	s.appendGroups(site, pending, client.PeerState{State: client.StatePending})

	var applied memberset.Set
	if s.level == protocol.LevelApplied {
		applied = changes.Applied.Intersection(site.delivered)
		site.applied.AddAll(applied)
	}
	s.appendGroups(site, changes.Delivered.Difference(applied), client.PeerState{State: client.StateDelivered})
	s.appendGroups(site, applied, client.PeerState{State: client.StateDelivered, Applied: true})

	for _, refusal := range changes.Refusals {
		s.appendGroups(site, refusal.Members.Difference(changes.LateReceipt), convert.Refusal(refusal, false))
	}
	if !changes.LateReceipt.IsEmpty() {
		for _, refusal := range site.refusals {
			s.appendGroups(site, refusal.Members.Intersection(changes.LateReceipt), convert.Refusal(refusal, true))
		}
	}
}

// appendGroups appends the required members, then the others.
func (s *peerStream) appendGroups(site *siteState, members memberset.Set, state client.PeerState) {
	if members.IsEmpty() {
		return
	}
	s.appendGroup(site, members.Intersection(site.required), state, true)
	s.appendGroup(site, members.Difference(site.required), state, false)
}

func (s *peerStream) appendGroup(site *siteState, members memberset.Set, state client.PeerState, isRequired bool) {
	if members.IsEmpty() {
		return
	}
	group := client.PeerGroup{Site: site.site, PeerState: state}
	group.Required = isRequired
	if s.format == client.PeerRanges {
		group.Ranges = listRanges(members)
	} else {
		group.Names = make([]string, 0, members.Len())
		for index := range members.All() {
			group.Names = append(group.Names, cmp.Or(site.formerNames[index], getMemberName(site.site, site.roster, index)))
		}
	}
	appendEvent(s.eventStream, client.EventPeers, &group)
}

func listRanges(members memberset.Set) []client.IndexRange {
	var ranges []client.IndexRange
	for index := range members.All() {
		if last := len(ranges) - 1; last >= 0 && ranges[last][1]+1 == int(index) {
			ranges[last][1]++
		} else {
			ranges = append(ranges, client.IndexRange{int(index), int(index)})
		}
	}
	return ranges
}

func (s *peerStream) isAwaitingApplied() bool {
	if s.level != protocol.LevelApplied {
		return false
	}
	for _, site := range s.sites {
		if !site.applied.Equal(site.delivered) {
			return true
		}
	}
	return false
}
