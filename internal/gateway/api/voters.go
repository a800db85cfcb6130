package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// addSurvey describes the voters of a site without a quorum. If this gateway cannot ask them, only their names are known.
func (x *exchange) addSurvey(site *client.Site, siteRoster *roster.Roster) {
	site.Condition, site.History = client.ConditionWaiting, int(siteRoster.History().Number)
	health := x.surveySite(site.Name)
	if health == nil {
		for _, name := range siteRoster.ListVoterNames(x.gateway.GetRosters()) {
			site.Voters = append(site.Voters, client.Voter{Name: name})
		}
		return
	}
	site.IncompatibleRelays = listIncompatibleRelays(health)
	site.Voters, site.History = convert.Voters(health.Voters), int(health.Diagnosis.HighestNumber)
	if health.Diagnosis.Condition != charter.Running {
		site.Condition, site.Advice = client.Condition(health.Diagnosis.Condition.String()), health.Diagnosis.Advice
	}
	for i, voter := range health.Voters {
		if log := voter.Report.Log; voter.Reachable {
			described := &site.Voters[i]
			described.LastTerm, described.LastIndex = log.Position.Term, log.Position.Index
			described.History, described.Log = int(log.History.Number), voter.Report.Standing.String()
		}
	}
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
	if _, err := x.callLedger(site.Site, &protocol.Request{Operation: &protocol.SetVoters{Names: list.Voters}}, ledgerTimeout); err != nil {
		return err
	}
	startedAt, progressAt, previousBytes := time.Now(), time.Now(), uint64(0)
	for ; ; time.Sleep(reconfigurationPollInterval) {
		response, err := x.callLedger(site.Site, &protocol.Request{Operation: &protocol.HealthQuery{}}, ledgerTimeout)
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
func listPendingReasons(voters []protocol.VoterHealth, names []string) (obstacles []string, missingBytes uint64) {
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
		if !slices.ContainsFunc(voters, func(voter protocol.VoterHealth) bool { return voter.Name == name && !voter.Leaving }) {
			obstacles = append(obstacles, "a later change drops "+name)
		}
	}
	return obstacles, missingBytes
}
