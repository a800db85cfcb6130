package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// reconfigurationTimeout is how long a request waits for a change of voters in which no payload bytes arrive.
	reconfigurationTimeout = 20 * time.Second
	// maxReconfigurationWait bounds the wait while they do.
	maxReconfigurationWait      = 5 * time.Minute
	reconfigurationPollInterval = 50 * time.Millisecond
	// recoveryTimeout covers the survey of the voters and the recovery itself.
	recoveryTimeout = 15 * time.Second
)

func convertVoters(voters []ledger.VoterHealth) (converted []client.Voter) {
	for _, voter := range voters {
		converted = append(converted, client.Voter{
			Name: voter.Name, Reachable: voter.Reachable, Lag: voter.Lag, Recovering: voter.Recovering, StorageFailed: voter.StorageFailed,
			MissingBytes: voter.MissingBytes, Leaving: voter.Leaving, LastTerm: voter.LastTerm, LastIndex: voter.LastIndex,
		})
	}
	return converted
}

// surveyVoters describes the voters of a site without a quorum. If this gateway cannot ask them, only their names are known.
func (x *exchange) surveyVoters(site *roster.Roster) (voters []client.Voter) {
	if response, err := x.callLedger(site.Site, &ledger.Request{Operation: &ledger.HealthQuery{IsSurvey: true}}, fanOutTimeout); err == nil {
		return convertVoters(response.Health.Voters)
	}
	for _, name := range site.ListVoterNames(x.gateway.GetRosters()) {
		voters = append(voters, client.Voter{Name: name})
	}
	return voters
}

// setVoters returns 200 only when the new voters have all data, since the operator may then stop an old voter.
func (x *exchange) setVoters() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	list, err := readJSON[client.VoterList](x)
	if err != nil {
		return err
	}
	if _, err := x.callLedger(site.Site, &ledger.Request{Operation: &ledger.SetVoters{Names: list.Voters}}, ledgerTimeout); err != nil {
		return err
	}
	startedAt, progressAt, previousBytes := time.Now(), time.Now(), uint64(0)
	for ; ; time.Sleep(reconfigurationPollInterval) {
		response, err := x.callLedger(site.Site, &ledger.Request{Operation: &ledger.HealthQuery{}}, ledgerTimeout)
		if err != nil {
			return err
		}
		obstacles, missingBytes := listPendingReasons(response.Health.Voters, list.Voters)
		if len(obstacles) == 0 {
			return writeJSON(x, http.StatusOK, struct{}{})
		}
		if missingBytes < previousBytes {
			progressAt = time.Now()
		}
		previousBytes = missingBytes
		if time.Since(progressAt) > reconfigurationTimeout || time.Since(startedAt) > maxReconfigurationWait {
			return newProblem(http.StatusServiceUnavailable, "voters", strings.Join(list.Voters, ","),
				"is committed but not in force yet: %s; keep the old voters running until GET /v1/sites/%s shows no voter as recovering or leaving",
				strings.Join(obstacles, ", "), site.Site)
		}
	}
}

// listPendingReasons says why names are not the complete and only voters yet, and how many bytes they lack.
func listPendingReasons(voters []ledger.VoterHealth, names []string) (obstacles []string, missingBytes uint64) {
	for _, voter := range voters {
		switch {
		case !slices.Contains(names, voter.Name):
			obstacles = append(obstacles, voter.Name+" has not left")
		case voter.Recovering && !voter.Reachable:
			obstacles = append(obstacles, voter.Name+" is unreachable")
		case voter.Recovering:
			obstacles = append(obstacles, fmt.Sprintf("%s is catching up (lag %d, missing_bytes %d)", voter.Name, voter.Lag, voter.MissingBytes))
			missingBytes += voter.MissingBytes
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(voters, func(voter ledger.VoterHealth) bool { return voter.Name == name && !voter.Leaving }) {
			obstacles = append(obstacles, "a later change drops "+name)
		}
	}
	return obstacles, missingBytes
}

// recoverSite refuses while the ledger answers, because a recovery beside a live quorum forks the ledger.
func (x *exchange) recoverSite() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	if confirmation := x.query.values.Get("confirm"); confirmation != site.Site {
		return newProblem(http.StatusBadRequest, "confirm", confirmation, "must be the site's name %q, because a recovery can lose accepted messages", site.Site)
	}
	response, err := x.callLedger(site.Site, &ledger.Request{Operation: &ledger.HealthQuery{}}, ledgerTimeout)
	if err == nil {
		return newProblem(http.StatusConflict, "site", site.Site, "has a quorum, led by %s, and needs no recovery", response.Health.Leader)
	} else if !isUnavailable(err) {
		return err
	}
	if response, err = x.callLedger(site.Site, &ledger.Request{Operation: &ledger.Recover{}}, recoveryTimeout); err != nil {
		return err
	}
	recovery := client.Recovery{Excluded: []string{}}
	for _, voter := range response.Health.Voters {
		if voter.CanSurvive() {
			recovery.Voters = append(recovery.Voters, voter.Name)
		} else {
			recovery.Excluded = append(recovery.Excluded, voter.Name)
		}
	}
	return writeJSON(x, http.StatusOK, recovery)
}
