package sim

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/history"
)

const (
	// operatorName names the simulated operator in the ledgers.
	operatorName = "operator"
)

// siteOperator acts for one site only where a person would have to: it starts the ledger at the first boot, and
// recovers it if a gateway has lost its disk and a survey says that nothing else helps, and then resumes it.
// It sees only what the API shows.
type siteOperator struct {
	sim       *simulation
	site      string
	siteIndex int
	// gateways are those of the site.
	gateways []*node
	// counter is that of the fleet directory.
	counter    history.Number
	isWatching bool
	// alertedAt is when a gateway that may vote last lost its disk.
	alertedAt time.Duration
	callCount int
}

func (s *simulation) createOperators() {
	for index, site := range s.scenario.Sites {
		created := &siteOperator{sim: s, site: site.Name, siteIndex: index}
		for _, n := range s.nodes {
			if n.SiteIndex == index && n.IsGateway() {
				created.gateways = append(created.gateways, n)
			}
		}
		if len(created.gateways) == 0 {
			created.gateways = []*node{s.nodes[s.voters[index][0]]}
		}
		s.operators = append(s.operators, created)
	}
}

// callGateway sends operation through one of the running gateways, each in turn. done gets nil if there is no answer.
func (o *siteOperator) callGateway(operation protocol.Operation, done func(*protocol.Response)) {
	o.sendRequest(&protocol.Request{Operation: operation}, done)
}

// sendRequest is callGateway for a request that may have a ticket.
func (o *siteOperator) sendRequest(request *protocol.Request, done func(*protocol.Response)) {
	request.Caller = operatorName
	running := slices.DeleteFunc(slices.Clone(o.gateways), func(n *node) bool { return n.process == nil || n.process.isPaused })
	if len(running) == 0 {
		done(nil)
		return
	}
	p, isDone := running[o.callCount%len(running)].process, false
	o.callCount++
	finish := func(response *protocol.Response) {
		if !isDone {
			isDone = true
			done(response)
		}
	}
	p.handleInput(func() {
		p.engine.Call(p.getTime(), o.site, request, func(response *protocol.Response) {
			p.scheduleAfter(0, func() { finish(response) })
		})
	})
	o.sim.scheduleAfter(router.BeginHistoryTimeout, func() { finish(nil) })
}

// startSite is `kernwick sites start`.
func (o *siteOperator) startSite() {
	o.counter = charter.FirstNumber
	o.callGateway(&protocol.BeginHistory{Request: charter.Request{Kind: charter.Start}}, func(response *protocol.Response) {
		if response == nil || response.Err != nil && response.Err.Code == protocol.Unavailable {
			o.sim.scheduleAfter(startRetryDelay, o.startSite)
		}
	})
}

// recoverSite is `kernwick sites recover` with the fleet directory. done gets nil if the command fails.
func (o *siteOperator) recoverSite(highestKnown history.Number, done func(*charter.Charter)) {
	o.counter = max(o.counter, highestKnown) + 1
	o.sim.logger.Info("the operator recovers a site", "site", o.site, "history", o.counter)
	request := charter.Request{Kind: charter.Recover, MinNumber: o.counter, MaxNumber: o.counter}
	o.callGateway(&protocol.BeginHistory{Request: request}, func(response *protocol.Response) {
		if response == nil || response.Err != nil {
			o.sim.logger.Info("the recovery failed", "site", o.site, "response", response)
			response = &protocol.Response{}
		}
		done(response.Charter)
	})
}

// alertOperators follows the replacement of the disk of n. A gateway can vote for any site.
func (s *simulation) alertOperators(n *node) {
	if !n.IsGateway() || !s.isChecked {
		return
	}
	for index, o := range s.operators {
		mayVote := slices.Contains(s.voters[index], n.Index) || index == n.SiteIndex || s.hasVoterChanges
		if mayVote {
			o.alertedAt = s.Now()
		}
		if mayVote && !o.isWatching {
			o.isWatching = true
			s.scheduleAfter(inspectionInterval, o.inspectSite)
		}
	}
}

// inspectSite is `kernwick sites`. Every fault of a scenario ends, so the operator gives up on no voter.
func (o *siteOperator) inspectSite() {
	inspectAgain := func() { o.sim.scheduleAfter(inspectionInterval, o.inspectSite) }
	o.callGateway(&protocol.HealthQuery{IsSurvey: true}, func(response *protocol.Response) {
		if response == nil || response.Err != nil || !response.Health.Diagnosis.RequiresRecovery() {
			inspectAgain()
			return
		}
		o.recoverSite(response.Health.Diagnosis.HighestNumber, func(founded *charter.Charter) {
			if founded != nil {
				o.sim.driver.ResumeSite(o.sim.api, o.siteIndex, o.alertedAt)
			}
			inspectAgain()
		})
	})
}
