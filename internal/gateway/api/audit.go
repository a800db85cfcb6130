package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/eventapi"
	"github.com/kernwick/kernwick/internal/gateway/httpserver"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	jsonLinesContentType = "application/jsonl"
	// A query of a busy voter is repeated at random intervals below busyAuditRetryInterval, for maxBusyAuditWait.
	busyAuditRetryInterval = 200 * time.Millisecond
	maxBusyAuditWait       = 30 * time.Second
)

// auditExport writes the response of one export.
type auditExport struct {
	*exchange
	output *bufio.Writer
	// replacements are those of the site that is being exported.
	replacements []protocol.Replacement
}

// exportAudit cannot report an error once the response has begun, so only a finished export has the last line.
func (x *exchange) exportAudit() error {
	filter, sites, err := x.parseAuditQuery()
	if err != nil {
		return err
	}
	x.statusCode = http.StatusOK
	setContentType(x.writer.Header(), jsonLinesContentType)
	export := &auditExport{exchange: x, output: bufio.NewWriter(x.writer)}
	if export.flushLines() != nil || x.request.Method == http.MethodHead {
		return nil
	}
	for _, site := range sites {
		if err := export.writeSite(site, filter.ForSite(site.Site)); err != nil {
			x.logger.Warn("an audit export is interrupted", "caller", x.claims.Name, "site", site.Site, "error", err)
			return nil
		}
	}
	_ = cmp.Or(export.writeLine(&client.AuditEvent{Kind: client.AuditEnd}), export.flushLines())
	return nil
}

func (x *exchange) parseAuditQuery() (filter audit.Filter, sites []*roster.Roster, err error) {
	filter = parseParameter(&x.query, "kind", audit.Filter{}, eventapi.ParseFilter)
	filter.Since, filter.Until = x.query.getAuditTime("since"), x.query.getAuditTime("until")
	site, id := x.query.getText("site"), parseOptional(&x.query, "message", message.ParseID)
	switch {
	case x.query.err != nil:
		err = x.query.err
	case filter.Until != 0 && filter.Until < filter.Since:
		err = newProblem(http.StatusBadRequest, "until", x.query.values.Get("until"), "is before since %q", x.query.values.Get("since"))
	case id != nil && site != "" && site != id.Sender.Site():
		err = newProblem(http.StatusUnprocessableEntity, "site", site, "is not the site of message %s", id)
	case id != nil:
		filter.Message, site = audit.ConvertID(*id), id.Sender.Site()
		err = x.authorizeSender(id.Sender, "message", id.String(), http.StatusNotFound)
	case len(x.claims.Senders) > 0:
		err = newProblem(http.StatusForbidden, "message", "", "is required, because token %q is limited to the senders %v", x.claims.Name, x.claims.Senders)
	case site != "":
		_, err = x.authorizeSite(site, "site", site, http.StatusUnprocessableEntity)
	}
	if err == nil {
		err = x.addMemberFilter(&filter, site)
	}
	sites = slices.DeleteFunc(x.listPermittedRosters(), func(candidate *roster.Roster) bool { return site != "" && candidate.Site != site })
	return filter, sites, err
}

// addMemberFilter first refreshes the rosters, unless the export needs no list of sites or members.
// A silent site prevents only the statement that the member is unknown, since an export needs no quorum.
func (x *exchange) addMemberFilter(filter *audit.Filter, site string) (err error) {
	text := x.query.getText("member")
	if text == "" && site != "" {
		return x.query.err
	}
	refreshErr := x.refreshRosters(x.listPermittedRosters())
	filter.MemberName = text[strings.IndexByte(text, '/')+1:]
	if filter.Members, err = x.parseMemberFilter(); err != nil {
		return cmp.Or(x.query.err, refreshErr, err)
	}
	return nil
}

// parseMemberFilter selects every member that has or had the name, so that an export follows a robot across transfers.
func (x *exchange) parseMemberFilter() (map[string]memberset.Set, error) {
	text := x.query.getText("member")
	if text == "" {
		return nil, x.query.err
	}
	selected := map[string]memberset.Set{}
	for _, site := range x.listPermittedRosters() {
		name := strings.TrimPrefix(text, site.Site+"/")
		var indexes memberset.Set
		for i := range site.Members {
			if name != "" && site.Members[i].Name == name {
				indexes.Add(memberset.Index(i))
				selected[site.Site] = indexes
			}
		}
	}
	if len(selected) == 0 {
		return nil, newProblem(http.StatusUnprocessableEntity, "member", text, "is not a current or removed member of a site that this token may read")
	}
	return selected, nil
}

func (q *queryReader) getAuditTime(name string) audit.Time {
	return parseParameter(q, name, 0, func(text string) (audit.Time, error) {
		instant, err := time.Parse(time.RFC3339, text)
		if err != nil || instant.UnixMilli() < 0 {
			return 0, fmt.Errorf("%s %q must be a time since 1970 such as 2030-01-31T12:00:00Z", name, text)
		}
		return max(audit.ConvertTime(instant), 1), nil
	})
}

func (e *auditExport) writeSite(site *roster.Roster, filter audit.Filter) error {
	merge := &audit.Merge{
		Voters: site.ListVoterNames(e.gateway.GetRosters()), Filter: filter,
		HandleEvents: func(events []audit.Event) error {
			return e.writeEvents(site.Site, eventapi.OmitOtherMembers(filter.SelectEvents(events), filter.MemberName, e.replacements, e.gateway.GetRosters()))
		},
		HandleGap:  func(gap audit.Gap) error { return e.writeLine(eventapi.ConvertGap(site.Site, &gap)) },
		HandleLoss: func(loss audit.Loss) error { return e.writeLine(eventapi.ConvertLoss(site.Site, loss)) },
	}
	merge.Unreachable = slices.Clone(merge.Voters)
	hasReplacements := false
	merge.Fetch = func(voter string, query audit.Query) (*audit.Page, error) {
		request := &protocol.AuditQuery{Voter: voter, Query: query, IncludeReplacements: merge.Head == nil && !hasReplacements}
		response, err := e.readPage(site.Site, request)
		if errors.Is(err, audit.ErrBusy) {
			merge.Unreachable = slices.DeleteFunc(merge.Unreachable, func(name string) bool { return name == voter })
		}
		if err != nil {
			return nil, err
		}
		if !request.IncludeReplacements || response.Health == nil {
			return response.Audit, nil
		}
		hasReplacements, e.replacements = true, response.Health.Replacements
		if filter.Members == nil || len(e.replacements) == 0 {
			return response.Audit, nil
		}
		filter.Members = maps.Clone(filter.Members) // The ledger may still read request.
		eventapi.AddFormerMembers(&filter, e.replacements)
		merge.Filter, query.Filter = filter, filter
		return merge.Fetch(voter, query)
	}
	e.replacements = nil
	if response, err := e.fetchHealth(site.Site, &filter); err == nil {
		merge.Head, merge.Voters, e.replacements = &response.Health.AuditHead, eventapi.RankVoters(response.Health), response.Health.Replacements
		eventapi.AddFormerMembers(&filter, e.replacements)
		merge.Filter, merge.Losses, merge.Unreachable = filter, response.Health.Losses, eventapi.ListUnreachableVoters(response.Health)
	}
	return merge.Run()
}

// fetchHealth waits for the steps of a removal, unless filter excludes their events. It writes a space for each attempt.
func (e *auditExport) fetchHealth(site string, filter *audit.Filter) (*protocol.Response, error) {
	needsSteps := (filter.Until == 0 || filter.Until >= audit.ConvertTime(time.Now())) &&
		(len(filter.Kinds) == 0 || slices.Contains(filter.Kinds, audit.KindOutcome) || slices.Contains(filter.Kinds, audit.KindReceipt))
	for ; ; time.Sleep(busyAuditRetryInterval) {
		response, err := e.callLedger(site, &protocol.Request{Operation: &protocol.HealthQuery{IncludeReplacements: true}}, auditTimeout)
		if err != nil || !needsSteps || !response.Health.HasUnfinishedRemoval {
			return response, err
		}
		if err := e.writeEvents(site, nil); err != nil {
			return nil, err
		}
	}
}

// readPage waits for a turn at a voter that has too many queries, and writes a space for each attempt.
func (e *auditExport) readPage(site string, query *protocol.AuditQuery) (*protocol.Response, error) {
	for deadline := time.Now().Add(maxBusyAuditWait); ; time.Sleep(rand.N(busyAuditRetryInterval)) {
		response, err := e.callLedger(site, &protocol.Request{Operation: query}, auditTimeout)
		if client.GetStatusCode(err) != http.StatusTooManyRequests {
			return response, err
		}
		if time.Now().After(deadline) || e.writeEvents(site, nil) != nil {
			return nil, audit.ErrBusy
		}
	}
}

// writeEvents writes a space, which JSON ignores, for an empty page, so that a long search is not silent.
func (e *auditExport) writeEvents(site string, events []audit.Event) error {
	if len(events) == 0 {
		_ = e.output.WriteByte(' ') // An error recurs in flushLines.
	}
	rosters := e.gateway.GetRosters()
	for i := range events {
		eventapi.RedactEvent(site, &events[i], e.claims, rosters)
		if err := e.writeLine(eventapi.ConvertEvent(site, &events[i], rosters, e.replacements)); err != nil {
			return err
		}
	}
	return cmp.Or(e.flushLines(), e.checkTokenIsCurrent(rosters))
}

func (e *auditExport) writeLine(event *client.AuditEvent) error {
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(httpserver.WriteTimeout))
	return json.NewEncoder(e.output).Encode(event)
}

func (e *auditExport) flushLines() error {
	controller := http.NewResponseController(e.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(httpserver.WriteTimeout))
	return cmp.Or(e.output.Flush(), controller.Flush(), e.request.Context().Err())
}
