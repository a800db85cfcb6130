package sim

import (
	"slices"
	"strconv"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/load"
)

// caller names the simulated client in the ledgers.
const caller = "lab"

// engineAPI implements load.API with the requests that the HTTP server would pass to a gateway's engine.
type engineAPI struct {
	sim                      *simulation
	nodeIndexes, siteIndexes map[string]int
	// publishCallCount provides the call ID of each publish.
	publishCallCount int
	copier           *callCopier
}

func newEngineAPI(sim *simulation) *engineAPI {
	return &engineAPI{
		sim: sim, nodeIndexes: sim.scenario.IndexNodesByName(), siteIndexes: sim.scenario.IndexSitesByName(),
		copier: newCallCopier(sim.scenario.Seed, sim.network.noise.MaxCallDelay),
	}
}

// sendRequest starts a call that has one response.
func (a *engineAPI) sendRequest(route load.Route, site string, request protocol.Request, done func(*protocol.Response, error)) {
	a.openStream(route, site, request, func(response *protocol.Response, err error) bool {
		done(response, err)
		return false
	})
}

func (a *engineAPI) openStream(route load.Route, site string, request protocol.Request, handle func(*protocol.Response, error) bool) *call {
	request.Caller = caller
	// The driver repeats a request only while its outcome is unknown, and the real client then keeps the call ID.
	if request.Nonce == 0 {
		request.Nonce = protocol.ComputeNonce(caller, &request)
	}
	started := &call{sim: a.sim, copier: a.copier, route: route, site: site, class: classifyRequest(&request), handle: handle, buildRequest: func() *protocol.Request {
		copied := request
		if request.AsPublish() != nil {
			publish := *request.AsPublish()
			copied.Operation = &publish
		}
		return &copied
	}}
	if request.AsPublish() != nil {
		started.uploadTime = hedge.ComputeUploadTime(int(request.AsPublish().Size))
	}
	started.startCall()
	return started
}

// mustParseID parses an ID that a status has returned.
func mustParseID(text string) message.ID {
	id, err := message.ParseID(text)
	if err != nil {
		panic(err)
	}
	return id
}

func (a *engineAPI) GetStatus(route load.Route, idText string, done func(checker.Observation, error)) {
	id := mustParseID(idText)
	a.sendRequest(route, id.Sender.Site(), protocol.Request{Operation: &protocol.StatusQuery{ID: id}},
		func(response *protocol.Response, err error) { done(a.convertStatus(response, err)) })
}

func (a *engineAPI) convertStatus(response *protocol.Response, err error) (checker.Observation, error) {
	if err != nil {
		return checker.Observation{}, err
	}
	status := response.Status
	convertCounts := func(counts protocol.Counts) checker.Counts {
		return checker.Counts{Total: counts.Total, Delivered: counts.Delivered, Pending: counts.Pending, Refused: counts.Refused}
	}
	unverifiedCount := 0
	for _, site := range status.Sites {
		if slices.Contains(status.Unresolved.Unverified, site.Site) {
			unverifiedCount += site.Required.Delivered
		}
	}
	return checker.Observation{Outcome: checker.Outcome(status.Outcome.String()), Status: &checker.Status{
		ID: status.ID.String(), Sequence: status.ID.Serial.Sequence, Size: status.Size, SHA256: status.Digest.String(),
		ThresholdCount: status.ThresholdCount, Targets: convertCounts(status.Targets), Required: convertCounts(status.Required),
		IsExpired: status.Expired, HasUnverifiedSite: len(status.Unresolved.Unverified) > 0, UnverifiedDeliveredCount: unverifiedCount,
		HasLostHistory: status.Cause == protocol.FailureHistoryLost,
	}, UnresolvedSites: load.ConvertSites(status.Unresolved.Names, a.siteIndexes)}, nil
}

func (a *engineAPI) ListPeers(route load.Route, idText string, done func(checker.Observation, error)) {
	id, observation := mustParseID(idText), checker.Observation{IsSnapshot: true, HasRequired: true}
	var readPage func(after string)
	readPage = func(after string) {
		a.sendRequest(route, id.Sender.Site(), protocol.Request{Operation: &protocol.PeersQuery{ID: id, After: after}}, func(response *protocol.Response, err error) {
			if err != nil {
				done(checker.Observation{}, err)
				return
			}
			for _, peer := range response.Peers.Peers {
				state := checker.ParseState(peer.State.String(), peer.Reason.String())
				observation.AddGroup(checker.Group{Site: a.siteIndexes[peer.Site], State: state, Members: memberset.Of(peer.Index)}, peer.Required)
			}
			observation.UnresolvedSites = append(observation.UnresolvedSites, load.ConvertSites(response.Peers.Unresolved.Names, a.siteIndexes)...)
			if response.Peers.Next == "" {
				done(observation, nil)
			} else {
				readPage(response.Peers.Next)
			}
		})
	}
	readPage("")
}

func (a *engineAPI) Watch(route load.Route, idText string, handle func(load.Step, error)) {
	id := mustParseID(idText)
	a.openStream(route, id.Sender.Site(), protocol.Request{Operation: &protocol.EventsQuery{ID: id}}, func(response *protocol.Response, err error) bool {
		if err != nil {
			handle(load.Step{}, err)
			return false
		}
		step := a.convertEvents(response.Events, response.Unresolved)
		handle(step, nil)
		return !step.IsLast
	})
}

func (a *engineAPI) convertEvents(events *protocol.Events, unresolved protocol.UnresolvedSites) load.Step {
	step := load.Step{IsLast: events.PendingCount == 0 && !unresolved.IsOpen}
	step.UnresolvedSites = load.ConvertSites(unresolved.Names, a.siteIndexes)
	step.IsSnapshot, step.HasRequired, step.Outcome = events.IsInitial, events.IsInitial, checker.Outcome(events.Outcome.String())
	for _, changes := range events.Sites {
		site := a.siteIndexes[changes.Site]
		addGroup := func(state checker.State, members memberset.Set) {
			if !members.IsEmpty() {
				step.Groups = append(step.Groups, checker.Group{Site: site, State: state, Members: members.Clone()})
			}
		}
		pending := changes.Targets.Difference(changes.Delivered)
		addGroup(checker.StateDelivered, changes.Delivered)
		for _, refusal := range changes.Refusals {
			pending.RemoveAll(refusal.Members)
			addGroup(checker.ParseState(protocol.PeerRefused.String(), refusal.Reason.String()), refusal.Members)
		}
		addGroup(checker.StatePending, pending)
		if !changes.Targets.IsEmpty() {
			step.HasRequired = true
			step.Required = append(step.Required, checker.Group{Site: site, Members: changes.Required.Clone()})
		}
	}
	return step
}

func (a *engineAPI) GetClearance(route load.Route, idText, zone string, done func(bool, error)) {
	id := mustParseID(idText)
	a.sendRequest(route, id.Sender.Site(), protocol.Request{Operation: &protocol.ClearanceQuery{ID: id, Zone: zone}},
		func(response *protocol.Response, err error) { done(err == nil && response.Clearance.Clear, err) })
}

func (a *engineAPI) GetTicket(route load.Route, site int, done func(string, error)) {
	name := a.sim.scenario.Sites[site].Name
	a.sendRequest(route, name, protocol.Request{Operation: &protocol.TicketQuery{}}, func(response *protocol.Response, err error) {
		if err != nil {
			done("", err)
			return
		}
		done(response.Ticket.Format(name), nil)
	})
}

func (a *engineAPI) SetPositions(route load.Route, site int, batch load.PositionBatch, done func(error)) {
	request := protocol.Request{Caller: caller, Operation: &protocol.SetPositions{Positions: batch.Positions, TTL: batch.TTL, Lookahead: batch.Lookahead}}
	request.Nonce = protocol.ComputeNonce(strconv.FormatUint(batch.CallNumber, 10), &request)
	var err error
	if _, request.Ticket, err = ticket.Parse(batch.Ticket); err != nil {
		panic(err)
	}
	a.sendRequest(route, a.sim.scenario.Sites[site].Name, request, func(_ *protocol.Response, err error) { done(err) })
}

func (a *engineAPI) RemoveMember(route load.Route, index int, done func(error)) {
	removed := a.sim.nodes[index]
	a.sim.logger.Info("fault starts", "action", "remove", "target", removed.Name)
	a.sendRequest(route, removed.Site, protocol.Request{Operation: &protocol.Remove{Name: removed.Name}}, func(_ *protocol.Response, err error) { done(err) })
}

func (a *engineAPI) SetParked(route load.Route, index int, isParked bool, done func(error)) {
	robot := a.sim.nodes[index]
	var operation protocol.Operation = &protocol.Unpark{Name: robot.Name}
	if isParked {
		operation = &protocol.Park{Name: robot.Name, Reason: "lab"}
	}
	a.sendWithTicket(route, robot.SiteIndex, operation, func(err error) {
		a.sim.logger.Info("parking changed", "target", robot.Name, "parked", isParked, "error", err)
		done(err)
	})
}

func (a *engineAPI) FindLeader(route load.Route, site int, done func(int, error)) {
	a.sendRequest(route, a.sim.scenario.Sites[site].Name, protocol.Request{Operation: &protocol.HealthQuery{}}, func(response *protocol.Response, err error) {
		if err != nil {
			done(0, err)
			return
		}
		done(a.nodeIndexes[response.Health.Leader], nil)
	})
}

func (a *engineAPI) SetVoters(route load.Route, site int, voters []int, done func(error)) {
	names := a.sim.listNames(voters)
	a.sim.logger.Info("voter change starts", "voters", names)
	a.sendRequest(route, a.sim.scenario.Sites[site].Name, protocol.Request{Operation: &protocol.SetVoters{Names: names}}, func(_ *protocol.Response, err error) { done(err) })
}

func (a *engineAPI) ListVoters(route load.Route, site int, done func(map[int]bool, error)) {
	a.sendRequest(route, a.sim.scenario.Sites[site].Name, protocol.Request{Operation: &protocol.HealthQuery{}}, func(response *protocol.Response, err error) {
		hasCaughtUp := map[int]bool{}
		if err == nil {
			for _, voter := range response.Health.Voters {
				hasCaughtUp[a.nodeIndexes[voter.Name]] = !voter.Recovering
			}
		}
		done(hasCaughtUp, err)
	})
}

func (a *engineAPI) DisablePositionLapse(route load.Route, site int, done func(error)) {
	settings := &protocol.SetSettings{Settings: a.sim.fleet.Rosters[site].Settings, PositionsNeverLapse: new(true)}
	a.sendWithTicket(route, site, settings, done)
}

func (a *engineAPI) GetHold(route load.Route, site int, done func(*load.Hold, error)) {
	a.sendRequest(route, a.sim.scenario.Sites[site].Name, protocol.Request{Operation: &protocol.HealthQuery{}}, func(response *protocol.Response, err error) {
		if err != nil || response.Health.Phase.Phase == protocol.PhaseServing {
			done(nil, err)
			return
		}
		status := &response.Health.Phase
		done(&load.Hold{AwaitedRobots: slices.Concat(status.Unmarked, status.Unpositioned), RemainingWait: status.RemainingWait}, nil)
	})
}

func (a *engineAPI) ResumeSite(route load.Route, site int, absent []string, done func(error)) {
	a.sim.logger.Info("the operator resumes a site", "site", site, "absent", absent)
	a.sendWithTicket(route, site, &protocol.Resume{Absent: absent}, done)
}

// sendWithTicket sends operation as a new call, with a ticket that it takes first.
func (a *engineAPI) sendWithTicket(route load.Route, site int, operation protocol.Operation, done func(error)) {
	name := a.sim.scenario.Sites[site].Name
	a.sendRequest(route, name, protocol.Request{Operation: &protocol.TicketQuery{}}, func(response *protocol.Response, err error) {
		if err != nil {
			done(err)
			return
		}
		request := protocol.Request{Operation: operation, Ticket: response.Ticket, Nonce: a.sim.random.Uint64() | 1}
		a.sendRequest(route, name, request, func(_ *protocol.Response, err error) { done(err) })
	})
}
