package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/eventapi"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxEventBatchBytes is the size at which a site's stream writes its events, since names make them much larger than their page.
const maxEventBatchBytes = 64 << 10

// streamEvents serves the stream of a sender or, without one, of a site.
func (x *exchange) streamEvents() error {
	handle, foreign, explanation := x.streamSite, []string{"first_sequence", "level"}, "requires the parameter sender"
	if x.query.values.Has("sender") {
		handle, foreign, explanation = x.streamSender, []string{"site", "kind", "after", "follow"}, "cannot be combined with sender"
	}
	for _, name := range foreign {
		if x.query.values.Has(name) {
			return newProblem(http.StatusBadRequest, name, x.query.values.Get(name), "%s", explanation)
		}
	}
	return handle()
}

func (x *exchange) streamSite() (err error) {
	request := eventapi.Request{
		After: parseParameter(&x.query, "after", eventapi.Cursor{}, eventapi.ParseCursor), Claims: x.claims,
		Filter:      parseParameter(&x.query, "kind", eventapi.GetDefaultFilter(), eventapi.ParseFilter),
		IsFollowing: !x.query.values.Has("follow") || x.query.getFlag("follow"),
	}
	site, stream := x.query.getText("site"), newEventStream(x)
	if x.query.err != nil {
		return x.query.err
	}
	if lastID := x.request.Header.Get("Last-Event-ID"); lastID != "" {
		if request.After, err = eventapi.ParseCursor(lastID); err != nil {
			return wrapProblem(http.StatusBadRequest, "Last-Event-ID", lastID, err)
		}
	}
	if request.After.Site, err = x.selectStreamSite(site, request.After.Site); err != nil {
		return err
	}
	err = eventapi.StreamEvents(stream.startWatch(), siteEventExchange{stream, request.After.Site}, request)
	if stream.ctx.Err() != nil {
		err = nil // finishStream reports the cause.
	} else if errors.Is(err, audit.ErrVoterSilent) {
		err = newGeneralProblem(http.StatusServiceUnavailable, "%v", err)
	}
	return stream.finishStream(err)
}

func (x *exchange) selectStreamSite(requested, cursorSite string) (string, error) {
	site := cmp.Or(requested, cursorSite)
	switch permitted := x.listPermittedRosters(); {
	case !x.claims.AllowsAction(token.Read):
		return "", newProblem(http.StatusForbidden, "sender", "", "is required, because token %q lacks the action read", x.claims.Name)
	case cursorSite != "" && cursorSite != site:
		return "", newProblem(http.StatusUnprocessableEntity, "site", site, "is not the site of the cursor, %q", truncateValue(cursorSite))
	case site == "" && len(permitted) != 1:
		return "", newProblem(http.StatusBadRequest, "site", "", "is required, because the token can read %d sites", len(permitted))
	case site == "":
		site = permitted[0].Site
	}
	_, err := x.authorizeSite(site, "site", site, http.StatusUnprocessableEntity)
	return site, err
}

// siteEventExchange implements eventapi.Exchange.
type siteEventExchange struct {
	*eventStream
	site string
}

func (x siteEventExchange) ListRosters() []*roster.Roster { return x.gateway.GetRosters() }

func (x siteEventExchange) QueryLedger(query protocol.Operation) (*protocol.Response, error) {
	return x.callLedger(x.site, &protocol.Request{Operation: query}, auditTimeout)
}

func (x siteEventExchange) RefreshRoster(site string) {
	_ = x.refreshRosters([]*roster.Roster{roster.FindSite(site, x.ListRosters())}) // An unknown member is named by its index.
}

func (x siteEventExchange) WriteEvent(name string, event *client.SiteEvent) error {
	x.batch.WriteString("id: " + event.Cursor + "\n")
	if appendEvent(x.eventStream, name, event); x.batch.Len() < maxEventBatchBytes {
		return nil
	}
	return x.Flush()
}

func (x siteEventExchange) Flush() error {
	if x.batch.Len() > 0 && !x.flushEvents() {
		x.cancel(context.Canceled)
	}
	return context.Cause(x.ctx)
}
