package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// surveyNodes returns the reports of nodes, with the newest roster that one of them has.
func (c *testCluster) surveyNodes(nodes []*testNode) *charter.Survey {
	survey := &charter.Survey{Site: "s00", Rosters: slices.Clone(c.rosters)}
	for _, n := range nodes {
		survey.Reports = append(survey.Reports, n.replica.BuildReport(n.getTime()))
		for _, known := range []*roster.Roster{n.replica.Roster(), n.replica.standing.gossiped} {
			if known.Version > survey.Rosters[0].Version {
				survey.Rosters[0] = known
			}
		}
	}
	return survey
}

func (c *testCluster) planHistory(request charter.Request, nodes ...*testNode) *charter.Charter {
	c.t.Helper()
	planned, err := charter.Plan(c.surveyNodes(nodes), request, history.ID(c.random.Uint64()|1))
	if err != nil {
		c.t.Fatal(err)
	}
	planned.Caller, planned.Roster = "admin", protocol.AddMissingSettings(planned.Roster, c.limits)
	return planned
}

// sendCharter returns once each of nodes has stored planned.
func (c *testCluster) sendCharter(planned *charter.Charter, nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		answer := n.submitRequest(&protocol.Request{Operation: &protocol.AcceptCharter{Charter: *planned}})
		c.waitUntil(n.name+" has the charter", func() bool { return len(answer.responses) > 0 })
		if err := answer.getLast().Err; err != nil {
			c.t.Fatal(err)
		}
	}
}

// startSite is `sites start` with all nodes.
func (c *testCluster) startSite() {
	c.t.Helper()
	c.historyCounter = charter.FirstNumber
	c.sendCharter(c.planHistory(charter.Request{Kind: charter.Start}, c.nodes...), c.nodes...)
}

// recoverIfRequired recovers the site with all nodes, which have just started, if it lacks an original disk.
// It then switches lapsing off again in a site without a feed.
func (c *testCluster) recoverIfRequired() {
	c.t.Helper()
	c.runStep()
	if c.surveyNodes(c.nodes).Diagnose().RequiresRecovery() {
		c.recoverSite(c.nodes...)
		if c.rosters[0].Settings.PositionsNeverLapse {
			c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: c.waitForLeader().replica.Roster().Settings, PositionsNeverLapse: new(true)}})
		}
	}
}

// recoverSite is `sites recover` with survivors, and returns the charter once one of them leads.
func (c *testCluster) recoverSite(survivors ...*testNode) *charter.Charter {
	c.t.Helper()
	planned := c.planHistory(charter.Request{Kind: charter.Recover, MinNumber: c.historyCounter + 1}, survivors...)
	c.historyCounter = planned.History.Number
	c.sendCharter(planned, survivors...)
	c.waitUntil("a survivor leads", func() bool {
		return slices.ContainsFunc(survivors, func(n *testNode) bool { return n.replica.IsLeader() })
	})
	return planned
}

const gossipInterval = 100 * time.Millisecond

// gossipRoster gives the roster of each leader to the nodes that can reach it.
func (c *testCluster) gossipRoster() {
	for _, leader := range c.nodes {
		if leader.replica == nil || leader.isIsolated || !leader.replica.IsLeader() {
			continue
		}
		for _, n := range c.nodes {
			if n.replica != nil && !n.isIsolated && n.replica.standing.gossiped.Version < leader.replica.Roster().Version {
				n.replica.ImportRoster(n.getTime(), leader.replica.Roster())
				n.deadline = 0
			}
		}
	}
}

// callOwnLedger is Host.CallLedger for site s00. It fails at once if no leader is reachable.
func (n *testNode) callOwnLedger(request *protocol.Request, respond func(*protocol.Response)) (cancel func()) {
	for _, leader := range n.cluster.nodes {
		if leader.replica != nil && leader.replica.IsLeader() && !leader.isIsolated && !n.isIsolated {
			caller := n.replica
			leader.deadline = 0
			return leader.replica.Submit(leader.getTime(), request, func(response *protocol.Response) {
				if n.replica == caller {
					n.events = append(n.events, func() { respond(response) })
				}
			})
		}
	}
	respond(&protocol.Response{Err: protocol.Errorf(protocol.Unavailable, "", "no leader")})
	return func() {}
}
