package router

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// listVoters returns the voters of site according to the gossiped roster and to this node's replica.
func (r *Router) listVoters(site string) []string {
	directory := r.config.Directory
	names := directory.Get(site).ListVoterNames(directory.Rosters())
	if replica := r.FindReplica(site); replica != nil {
		names = append(names, replica.Voters()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// startSurvey asks each voter of site about itself, which needs no leader.
func (r *Router) startSurvey(now monotonic.Time, site string, respond func(*protocol.Response)) (cancel func()) {
	return r.startPoll(now, site, r.listVoters(site), &protocol.HealthQuery{IsSurvey: true}, surveyTimeout, func(_ monotonic.Time, targets []pollTarget) {
		health := &protocol.Health{Site: site, Diagnosis: r.buildSurvey(site, targets).Diagnose()}
		for _, target := range targets {
			health.Voters = append(health.Voters, target.getVoterHealth())
		}
		setLags(health.Voters)
		respond(&protocol.Response{Health: health})
	}).cancel
}

func (t *pollTarget) getVoterHealth() (voter protocol.VoterHealth) {
	if t.response != nil && t.response.Health != nil && len(t.response.Health.Voters) == 1 {
		voter = t.response.Health.Voters[0]
	}
	voter.Name, voter.Report.Name = t.name, t.name
	return voter
}

func (r *Router) buildSurvey(site string, targets []pollTarget) *charter.Survey {
	survey := &charter.Survey{Site: site, Rosters: r.config.Directory.Rosters()}
	for _, target := range targets {
		if voter := target.getVoterHealth(); voter.Reachable {
			survey.Reports = append(survey.Reports, voter.Report)
		}
	}
	return survey
}

// answerSurvey describes this gateway, which need not have a replica of site nor know that site.
func (r *Router) answerSurvey(now monotonic.Time, site string, query *protocol.HealthQuery) *protocol.Response {
	voter, directory := protocol.VoterHealth{Reachable: true, Recovering: true}, r.config.Directory
	report := &voter.Report
	if hosted := r.findHosted(site); hosted != nil {
		*report = hosted.replica.BuildReport(now)
		voter.StorageFailed, voter.MissingBytes = report.IsStorageFailed, hosted.holdings.missingBytes
		voter.Recovering = !report.HasQuorum || voter.MissingBytes > 0
	}
	report.RunNonce, report.RuleVersion = r.runNonce, charter.CurrentRuleVersion
	report.HighestNumber = max(report.HighestNumber, directory.GetLatestHistory(site).Number)
	if confirmedAt := r.confirmedAt[site]; confirmedAt != 0 && now.Sub(confirmedAt) < query.QuorumWindow {
		report.HasQuorum = true
	}
	if query.IsForPlan {
		report.Removals, report.Sites = directory.ListRemovals(site), directory.Sites()
	}
	return &protocol.Response{Health: &protocol.Health{Site: site, Voters: []protocol.VoterHealth{voter}}}
}

// RecordConfirmation notes that the leader of site had a quorum at confirmedAt.
func (r *Router) RecordConfirmation(site string, confirmedAt monotonic.Time) {
	if r.confirmedAt == nil {
		r.confirmedAt = map[string]monotonic.Time{}
	}
	r.confirmedAt[site] = max(r.confirmedAt[site], confirmedAt)
}

// setLags measures each log that is known against the best one.
func setLags(voters []protocol.VoterHealth) {
	for i, voter := range voters {
		best := slices.MaxFunc(voters, func(a, b protocol.VoterHealth) int { return a.Report.Log.Position.Compare(b.Report.Log.Position) })
		if bestIndex := best.Report.Log.Position.Index; voter.Reachable {
			voters[i].Lag = bestIndex - min(voter.Report.Log.Position.Index, bestIndex)
		}
	}
}
