package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/history"
)

// requestTickets has the tickets that a request carries.
type requestTickets struct {
	// isStated means that the request has the header, so each of its changes needs a ticket of that change's site.
	isStated bool
	bySite   map[string]ticket.Ticket
	// statementAge is protocol.Request.StatementAge.
	statementAge time.Duration
}

// answerTicket selects the ticket of a response among those of its ledger calls, which may be concurrent.
type answerTicket struct {
	mutex  sync.Mutex
	site   string
	ticket ticket.Ticket
}

// recordTicket prefers the site that the request changes, and otherwise keeps the first site that has answered.
func (a *answerTicket) recordTicket(site string, issued ticket.Ticket, isChange bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !issued.IsZero() && (a.site == "" || a.site == site || isChange) {
		a.site, a.ticket = site, issued
	}
}

func (a *answerTicket) formatTicket() string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ticket.Format(a.site)
}

// parseTickets sets x.tickets. A transfer changes two sites, so the header is a list.
func (x *exchange) parseTickets() error {
	if text := x.request.Header.Get(client.StatementAgeHeader); text != "" {
		age, err := time.ParseDuration(text)
		if err != nil || age < 0 || age > client.MaxStatementAge {
			return newProblem(http.StatusBadRequest, client.StatementAgeHeader, text, "must be a duration of at most %s, such as 250ms", client.MaxStatementAge)
		}
		x.tickets.statementAge = age
	}
	values := x.request.Header.Values(client.TicketHeader)
	if x.tickets.isStated = len(values) > 0; !x.tickets.isStated || slices.Equal(values, []string{client.FetchTicket}) {
		return nil
	}
	x.tickets.bySite = map[string]ticket.Ticket{}
	for text := range strings.SplitSeq(strings.Join(values, ","), ",") {
		site, parsed, err := ticket.Parse(strings.TrimSpace(text))
		if err != nil {
			return newProblem(http.StatusBadRequest, client.TicketHeader, text, "must be that header of an earlier answer, or %s", client.FetchTicket)
		}
		x.tickets.bySite[site] = parsed
	}
	return nil
}

// parseSiteTicket parses the value of parameter, which must be a ticket of site.
func parseSiteTicket(site, parameter, text string) (ticket.Ticket, error) {
	issuer, parsed, err := ticket.Parse(text)
	if err != nil || issuer != site {
		return ticket.Ticket{}, newProblem(http.StatusUnprocessableEntity, parameter, text, "must be a ticket from an earlier answer of site %s", site)
	}
	return parsed, nil
}

// attachTicket gives a change the request's ticket of site.
func (x *exchange) attachTicket(site string, change *protocol.Request) error {
	change.StatementAge = x.tickets.statementAge
	if !change.Ticket.IsZero() {
		return nil
	} else if !x.tickets.isStated && !change.RequiresTicket() {
		return x.pauses.checkUnticketedChange()
	}
	change.Ticket = x.tickets.bySite[site]
	return x.requireTickets(site)
}

// requireTickets returns a 428 with new tickets of all sites, unless the request has one of each.
func (x *exchange) requireTickets(sites ...string) error {
	missing := slices.IndexFunc(sites, func(site string) bool { return x.tickets.bySite[site].IsZero() })
	if missing < 0 {
		return nil
	}
	texts := make([]string, len(sites))
	for i, site := range sites {
		var err error
		if texts[i], err = x.fetchTicket(site); err != nil {
			return err
		}
	}
	problem := x.convertLedgerError(protocol.NewTicketRequiredError(sites[missing]))
	problem.Ticket = strings.Join(texts, ",")
	return problem
}

func (x *exchange) fetchTicket(site string) (string, error) {
	response, err := x.callLedger(site, &protocol.Request{Operation: &protocol.TicketQuery{}}, ledgerTimeout)
	if err != nil {
		return "", err
	}
	return response.Ticket.Format(site), nil
}

func (x *exchange) getTicket() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	text, err := x.fetchTicket(site.Site)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, client.TicketResult{Ticket: text})
}

// formatHistory returns the value of client.HistoryHeader, or "".
func (a *answerTicket) formatHistory() string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return formatHistory(a.site, a.ticket)
}

func formatHistory(site string, issued ticket.Ticket) string {
	if issued.IsZero() {
		return ""
	}
	return fmt.Sprintf("%s=%d", site, history.OfEpoch(issued.Epoch))
}

// setTicketHeader also shows the history of the first ticket in text.
func setTicketHeader(header http.Header, text string) {
	first, _, _ := strings.Cut(text, ",")
	if site, issued, err := ticket.Parse(first); err == nil {
		header.Set(client.TicketHeader, text)
		header.Set(client.HistoryHeader, formatHistory(site, issued))
	}
}
