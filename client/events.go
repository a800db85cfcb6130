package client

import (
	"context"
	"iter"
	"net/http"
	"strconv"
	"strings"
)

// The server-sent events of a site's stream, whose data is a SiteEvent.
const (
	EventSite = "event"
	// EventCursor has only a Cursor, which has passed events that the filter omits.
	EventCursor = "cursor"
)

// Values of SiteEvent.Kind beside those of an AuditEvent.
const (
	// KindOutcome has the State "complete" or "failed".
	KindOutcome = "outcome"
	// KindRefusal and KindResult are the receipts with the states "refused" and "failed".
	KindRefusal = "refusal"
	KindResult  = "result"
	// KindCursor is no event. It reports progress, so that a reader with a narrow filter can store a recent Cursor.
	KindCursor = "cursor"
)

// AfterNow is the EventOptions.After that skips all earlier events.
const AfterNow = "now"

// SiteEvent is one element of a site's event stream. One of the kind AuditGap states that events are missing, and passes every filter.
type SiteEvent struct {
	// ID is the same through every gateway and at any time. A gap has none.
	ID string `json:"id,omitempty"`
	// Cursor is the EventOptions.After that continues after this element.
	Cursor string `json:"cursor"`
	AuditEvent
}

// EventOptions selects the events of one site.
type EventOptions struct {
	// Site is optional if After is a cursor, or if the token can read only one site.
	Site string
	// Kinds has kinds of events, and the groups "zone", "member" and "all". By default they are outcomes, refusals, results and changes of the site.
	Kinds []string
	// After is a Cursor or AfterNow. By default the stream starts at the oldest event.
	After string
	// Follow keeps the stream open for new events.
	Follow bool
}

// WatchEvents yields the events of a site in order, each once, and elements of KindCursor. It continues from its cursor
// through another gateway if the stream breaks. With Follow, only an error, such as that of ctx, ends the sequence.
func (c *Client) WatchEvents(ctx context.Context, options EventOptions) iter.Seq2[*SiteEvent, error] {
	buildRequest := func(after string) *request {
		parameters := query{}.setText("site", options.Site).setText("kind", strings.Join(options.Kinds, ",")).setText("after", after).
			setText("follow", strconv.FormatBool(options.Follow))
		return newRequest(http.MethodGet, parameters.setSlowHeartbeat(), "events")
	}
	return func(yield func(*SiteEvent, error) bool) {
		resumed := buildRequest(options.After)
		for event, err := range watchStream(ctx, c, resumed, decodeEvents[SiteEvent](EventSite, EventCursor)) {
			if err == nil {
				resumed.target = buildRequest(event.Cursor).target
			}
			if !yield(event, err) {
				return
			}
		}
	}
}
