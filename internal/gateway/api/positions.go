package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger"
)

// clockSource marks the empty batch with which the Go client reads the ledger's time.
const clockSource = "kernwick.clock"

// writeLedgerTime proposes nothing, because under the rules of the first release an empty batch renews the positions of every source.
func (x *exchange) writeLedgerTime(site string) error {
	response, err := x.callLedger(site, &ledger.Request{Operation: &ledger.Ping{}}, ledgerTimeout)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, client.PositionsResult{LedgerTime: response.Time.AsReading().String()})
}

func (x *exchange) setPositions() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	body, err := x.readPositions()
	if err != nil {
		return err
	}
	if body.Source == clockSource && len(body.Positions) == 0 && body.TTL == nil && body.SourceSequence == nil && !x.isCancellation {
		return x.writeLedgerTime(site.Site)
	}
	ttl, err := convertTTL(body.TTL)
	if err != nil && !x.isCancellation {
		return err
	}
	request := &ledger.Request{Operation: &ledger.SetPositions{Positions: body.Positions, Source: body.Source, SourceSequence: body.SourceSequence, TTL: ttl}}
	if body.TTL != nil && *body.TTL == client.NoTTL && !x.claims.AllowsAction(token.Admin) && !x.isCancellation {
		return newProblem(http.StatusForbidden, "ttl", "none", "switches lapsing off for the site and needs the action admin, which token %q lacks", x.claims.Name)
	}
	if body.AsOf != "" {
		if request.IssuedAt, err = ledger.ParseTime(body.AsOf); err != nil && !x.isCancellation {
			return newProblem(http.StatusUnprocessableEntity, "as_of", body.AsOf, "must be the ledger_time of an earlier response")
		}
	}
	response, err := x.callLedgerAsOfArrival(site.Site, request)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, client.PositionsResult{
		Updated: len(body.Positions), LedgerTime: response.Time.AsReading().String(), Lapsed: response.Lapsed, AsOfMissing: response.IsAsOfMissing,
	})
}

// readPositions accepts each option in the body or in the query.
func (x *exchange) readPositions() (*client.Positions, error) {
	sourceSequence := parseOptional(&x.query, "source_sequence", func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
	ttl := parseOptional(&x.query, "ttl", func(text string) (parsed client.TTL, err error) {
		err = parsed.UnmarshalText([]byte(text))
		return parsed, err
	})
	source, asOf := x.query.getText("source"), x.query.getText("as_of")
	if x.query.err != nil {
		return nil, x.query.err
	}
	body, err := readJSON[client.Positions](x)
	if err != nil {
		return nil, err
	}
	return body, cmp.Or(
		mergeOption(x, "source_sequence", sourceSequence, &body.SourceSequence), mergeOption(x, "ttl", ttl, &body.TTL),
		mergeOption(x, "source", source, &body.Source), mergeOption(x, "as_of", asOf, &body.AsOf),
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

// convertTTL returns the value of ledger.SetPositions.TTL, where zero means forever.
// A caller must ask for that by name, because a computed ttl of zero means the opposite.
func convertTTL(ttl *client.TTL) (*time.Duration, error) {
	switch {
	case ttl == nil:
		return nil, nil
	case *ttl == client.NoTTL:
		return new(time.Duration(0)), nil
	case *ttl <= 0 || time.Duration(*ttl) > ledger.MaxPositionTTL:
		return nil, newProblem(http.StatusUnprocessableEntity, "ttl", time.Duration(*ttl).String(),
			"must be positive and at most %s; none lets positions stay valid forever", ledger.MaxPositionTTL)
	}
	return (*time.Duration)(ttl), nil
}
