package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

// ledgerTimes is the content of client.LedgerTimesHeader.
type ledgerTimes struct {
	bySite map[string]ledger.Time
	// callAge is at least the time from the start of the call to each reading.
	callAge time.Duration
}

func parseLedgerTimes(text string) (times ledgerTimes, isValid bool) {
	if text == "" || text == client.NoLedgerTimes {
		return times, true
	}
	readings, age, _ := strings.Cut(text, ";")
	values, err := url.ParseQuery(readings)
	if err != nil {
		return times, false
	}
	times.bySite = map[string]ledger.Time{}
	for site := range values {
		if times.bySite[site], err = ledger.ParseTime(values.Get(site)); err != nil {
			return times, false
		}
	}
	times.callAge, err = time.ParseDuration(strings.TrimSpace(age))
	return times, err == nil && times.callAge >= 0
}

// requireLedgerTimes returns the readings of the request. If it has the header and lacks one of sites, the error has readings for its repetition.
func (x *exchange) requireLedgerTimes(sites ...string) (ledgerTimes, error) {
	text := x.request.Header.Get(client.LedgerTimesHeader)
	times, isValid := parseLedgerTimes(text)
	if !isValid {
		return times, newProblem(http.StatusBadRequest, client.LedgerTimesHeader, text, "must be none, or the ledger_times of a response, a semicolon and a duration")
	}
	if text == "" || x.isCancellation || !slices.ContainsFunc(sites, func(site string) bool { return times.bySite[site] == ledger.Time{} }) {
		return times, nil
	}
	readings := url.Values{}
	for _, site := range sites {
		response, err := x.callLedger(site, &ledger.Request{Operation: &ledger.Ping{}}, ledgerTimeout)
		if err != nil || response.Time == (ledger.Time{}) { // A leader of the first release has no ledger time.
			return times, err
		}
		readings.Set(site, response.Time.String())
	}
	problem := newProblem(http.StatusPreconditionRequired, client.LedgerTimesHeader, text, "lacks the time of site %s; repeat the request with ledger_times", strings.Join(sites, " or "))
	problem.LedgerTimes = readings.Encode()
	return times, problem
}

// maxCallTime is in the year 5138. A ledger returns a leading time to other clients, whose JSON numbers may have only 53 bits.
const maxCallTime uint64 = 1e14

func (x *exchange) checkCallTime() error {
	if callID := x.request.Header.Get(client.CallIDHeader); client.ParseCallTime(callID) > maxCallTime {
		return newProblem(http.StatusBadRequest, client.CallIDHeader, callID, "must have a time in Unix milliseconds, at most %d", maxCallTime)
	}
	return nil
}
