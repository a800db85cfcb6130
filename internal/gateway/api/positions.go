package api

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// asOfParameter carries the ticket of a position report.
const asOfParameter = "as_of"

// setPositions puts the next ticket into a refusal too, so that a feed which echoes each answer's recovers from any.
func (x *exchange) setPositions() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	result, err := x.reportPositions(site.Site)
	if err == nil {
		return writeJSON(x, http.StatusOK, result)
	}
	if problem, _ := errors.AsType[*client.Problem](err); problem != nil && !isUnavailable(err) {
		if problem.Parameter == protocol.TicketParameter {
			problem.Parameter, problem.Detail = asOfParameter, asOfParameter+": "+problem.Detail
		}
		if problem.LedgerTime = x.answerTicket.formatTicket(); problem.LedgerTime == "" {
			problem.LedgerTime, _ = x.fetchTicket(site.Site) // The refusal holds without it.
		}
	}
	return err
}

func (x *exchange) reportPositions(site string) (*client.PositionsResult, error) {
	body, err := x.readPositions()
	if err != nil {
		return nil, err
	}
	report := &protocol.SetPositions{Positions: body.Positions, Source: body.Source}
	if body.TTL != nil {
		// The ledger takes zero for the default, which a computed ttl of zero does not mean.
		if report.TTL = time.Duration(*body.TTL); report.TTL <= 0 || report.TTL > protocol.MaxPositionTTL {
			return nil, newProblem(http.StatusUnprocessableEntity, "ttl", report.TTL.String(), "must be positive and at most %s; "+
				"a site without a feed needs `kernwick sites settings %s --positions-never-lapse`", protocol.MaxPositionTTL, site)
		}
	}
	if body.Lookahead != nil {
		if report.Lookahead = time.Duration(*body.Lookahead); report.Lookahead < 0 || report.Lookahead > protocol.MaxLookahead {
			return nil, newProblem(http.StatusUnprocessableEntity, "lookahead", report.Lookahead.String(), "must be between 0 and %s", protocol.MaxLookahead)
		}
	}
	request := &protocol.Request{Operation: report}
	if body.AsOf != "" && request.RequiresTicket() {
		if request.Ticket, err = parseSiteTicket(site, asOfParameter, body.AsOf); err != nil {
			return nil, err
		}
	}
	response, err := x.callLedger(site, request, ledgerTimeout)
	if err != nil {
		return nil, err
	}
	return &client.PositionsResult{Updated: len(body.Positions), LedgerTime: response.Ticket.Format(site), Lapsed: response.Lapsed}, nil
}

// readPositions accepts each option in the body or in the query.
func (x *exchange) readPositions() (*client.Positions, error) {
	ttl := parseOptional(&x.query, "ttl", func(text string) (parsed client.TTL, err error) {
		err = parsed.UnmarshalText([]byte(text))
		return parsed, err
	})
	lookahead := parseOptional(&x.query, "lookahead", func(text string) (parsed client.Duration, err error) {
		err = parsed.UnmarshalText([]byte(text))
		return parsed, err
	})
	source, asOf := x.query.getText("source"), x.query.getText(asOfParameter)
	if x.query.err != nil {
		return nil, x.query.err
	}
	body, err := readJSON[client.Positions](x)
	if err != nil {
		return nil, err
	}
	return body, cmp.Or(
		mergeOption(x, "ttl", ttl, &body.TTL), mergeOption(x, "lookahead", lookahead, &body.Lookahead),
		mergeOption(x, "source", source, &body.Source), mergeOption(x, asOfParameter, asOf, &body.AsOf),
	)
}

// mergeOption stores queryValue, unless it is zero, in bodyField.
func mergeOption[T comparable](x *exchange, parameter string, queryValue T, bodyField *T) error {
	var zero T
	if queryValue != zero && *bodyField != zero {
		return newProblem(http.StatusBadRequest, parameter, x.query.getText(parameter), "is given in both the query and the body")
	}
	*bodyField = cmp.Or(queryValue, *bodyField)
	return nil
}
