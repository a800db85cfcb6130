// Package eventapi presents a site's audit log to API clients: it converts its events, and produces the event stream.
// Package api authenticates the requests. docs/reference/events.md describes the stream.
package eventapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// pollInterval separates the queries of a stream that has every event.
	pollInterval = 200 * time.Millisecond
	// viewInterval bounds how long a stream stays with a voter that lags or is cut off. It also separates the events that only report the cursor.
	viewInterval = 2 * time.Second
)

// Exchange is one authorized request for the events of a site.
type Exchange interface {
	// QueryLedger asks the ledger of that site.
	QueryLedger(query protocol.Operation) (*protocol.Response, error)
	ListRosters() []*roster.Roster
	// RefreshRoster waits, best effort, until ListRosters has the current roster of site.
	RefreshRoster(site string)
	// WriteEvent may buffer a bounded number of bytes until Flush. Both block while the client does not read, and fail once the stream has ended.
	WriteEvent(name string, event *client.SiteEvent) error
	Flush() error
}

// Request has the parameters of a stream.
type Request struct {
	// After has a Site.
	After       Cursor
	Filter      audit.Filter
	IsFollowing bool
	Claims      *token.Claims
}

// siteStream holds at most one page, and asks for the next only once the client has taken it.
type siteStream struct {
	Exchange
	Request
	log          audit.Stream
	replacements []protocol.Replacement
	// writtenCursor was written at writtenAt, which is zero before the first event.
	writtenCursor audit.Position
	writtenAt     time.Time
	// refreshedSites has the sites whose rosters were refreshed since the last view.
	refreshedSites []string
}

// StreamEvents writes the events through the present head of the log or, if the request follows it, until ctx ends or an error occurs.
func StreamEvents(ctx context.Context, exchange Exchange, request Request) error {
	s := &siteStream{Exchange: exchange, Request: request}
	s.log = audit.Stream{Cursor: request.After.Position, Filter: request.Filter, Fetch: s.fetchPage}
	for {
		view, err := s.fetchView()
		if err != nil {
			return err
		}
		if s.After.IsNow {
			s.log.Cursor, s.After.IsNow = view.Head, false
		}
		err = s.writeItems(s.log.CheckCursor(view))
		for err == nil && view.Head.After(s.log.Cursor) {
			var items []audit.Item
			if items, err = s.log.ReadMissing(view); err == nil {
				err = s.writeItems(items)
			}
		}
		if err != nil || !s.IsFollowing {
			return cmp.Or(err, s.writeCursor())
		}
		if err := s.followVoter(ctx); err != nil {
			return err
		}
	}
}

// followVoter polls one voter until the stream needs another view.
func (s *siteStream) followVoter(ctx context.Context) error {
	for startedAt := time.Now(); time.Since(startedAt) < viewInterval; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
		items, needsView, err := s.log.ReadNew()
		if err != nil || needsView {
			return err
		}
		if err := s.writeItems(items); err != nil {
			return err
		}
	}
	return nil
}

func (s *siteStream) fetchPage(voter string, query audit.Query) (*audit.Page, error) {
	response, err := s.QueryLedger(&protocol.AuditQuery{Voter: voter, Query: query})
	if err != nil {
		return nil, err
	}
	return response.Audit, nil
}

func (s *siteStream) fetchView() (*audit.View, error) {
	response, err := s.QueryLedger(&protocol.HealthQuery{IncludeReplacements: true})
	if err != nil {
		return nil, err
	}
	health := response.Health
	s.replacements, s.refreshedSites = health.Replacements, nil
	return &audit.View{Head: health.AuditHead, Voters: RankVoters(health), Unreachable: ListUnreachableVoters(health)}, nil
}

// ListUnreachableVoters returns the voters that the leader does not hear.
func ListUnreachableVoters(health *protocol.Health) (names []string) {
	for _, voter := range health.Voters {
		if !voter.Reachable && voter.Name != health.Leader {
			names = append(names, voter.Name)
		}
	}
	return names
}

// RankVoters puts healthy followers before the leader, which has other work, and unreachable voters last.
func RankVoters(health *protocol.Health) []string {
	var followers, others []string
	for _, voter := range health.Voters {
		switch {
		case voter.Name == health.Leader:
		case voter.Reachable:
			followers = append(followers, voter.Name)
		default:
			others = append(others, voter.Name)
		}
	}
	return slices.Concat(followers, []string{health.Leader}, others)
}

func (s *siteStream) writeItems(items []audit.Item) error {
	for _, item := range items {
		if event := s.convertItem(item); event != nil {
			if err := s.WriteEvent(client.EventSite, event); err != nil {
				return err
			}
			s.writtenCursor, s.writtenAt = item.Cursor, time.Now()
		}
	}
	if time.Since(s.writtenAt) >= viewInterval {
		if err := s.writeCursor(); err != nil {
			return err
		}
	}
	return s.Flush()
}

func (s *siteStream) writeCursor() error {
	if s.writtenCursor == s.log.Cursor && !s.writtenAt.IsZero() {
		return nil
	}
	s.writtenCursor, s.writtenAt = s.log.Cursor, time.Now()
	return s.WriteEvent(client.EventCursor, &client.SiteEvent{
		Cursor: formatCursor(s.After.Site, s.log.Cursor), AuditEvent: client.AuditEvent{Kind: client.KindCursor, Site: s.After.Site},
	})
}

// convertItem returns nil for an event that the token may not read.
func (s *siteStream) convertItem(item audit.Item) *client.SiteEvent {
	site, event := s.After.Site, item.Event
	cursor := formatCursor(site, item.Cursor)
	if event == nil {
		gap := ConvertGap(site, item.Gap)
		if item.IsCursorLost {
			gap.Detail = "the cursor is not in the ledger's history: earlier events may no longer hold, and others may be missing"
		}
		return &client.SiteEvent{Cursor: cursor, AuditEvent: *gap}
	}
	if len(s.Claims.Senders) > 0 && (event.Message.Sender == "" || !s.Claims.AllowsSender(event.Message.Sender)) {
		return nil
	}
	RedactEvent(site, event, s.Claims, s.ListRosters())
	s.refreshRosterFor(cmp.Or(event.Site, site), event)
	converted := &client.SiteEvent{ID: cursor, Cursor: cursor, AuditEvent: *ConvertEvent(site, event, s.ListRosters(), s.replacements)}
	if event.Kind == audit.KindReceipt {
		converted.Kind = cmp.Or(receiptKinds[event.State], converted.Kind)
	}
	return converted
}

// refreshRosterFor covers an event that reaches this gateway before the roster that has its members.
func (s *siteStream) refreshRosterFor(site string, event *audit.Event) {
	if event.Members.IsEmpty() || slices.Contains(s.refreshedSites, site) {
		return
	}
	known := roster.FindSite(site, s.ListRosters())
	for index := range event.Members.All() {
		if known != nil && known.GetMember(index) == nil {
			s.refreshedSites = append(s.refreshedSites, site)
			s.RefreshRoster(site)
			return
		}
	}
}
