package run

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

// httpAPI implements load.API with the public client.
type httpAPI struct {
	*converter
	loop *eventLoop
	// config lacks the addresses.
	config client.Config
	nodes  []cluster.Node
	// clients is by the first gateway of a route, which determines the rest.
	clients map[int]*client.Client
}

func newHTTPAPI(loop *eventLoop, s *scenario.Scenario, manifest *cluster.Manifest) (*httpAPI, error) {
	rootCAs, err := manifest.LoadRootCAs()
	return &httpAPI{
		converter: newConverter(s), loop: loop, nodes: manifest.Nodes, clients: map[int]*client.Client{},
		config: client.Config{Token: manifest.Token, RootCAs: rootCAs},
	}, err
}

func (a *httpAPI) getClient(route load.Route) *client.Client {
	if a.clients[route[0]] == nil {
		config := a.config
		for _, gateway := range route {
			config.Addresses = append(config.Addresses, a.nodes[gateway].API)
		}
		created, err := client.New(config)
		if err != nil {
			panic(fmt.Errorf("the cluster's own API addresses are invalid: %w", err))
		}
		a.clients[route[0]] = created
	}
	return a.clients[route[0]]
}

func (a *httpAPI) closeClients() {
	for _, gateways := range a.clients {
		gateways.Close()
	}
}

// convertError turns a definite refusal into a load.Rejection.
func convertError(err error) error {
	code := client.GetStatusCode(err)
	isClientError := code/100 == 4 && code != http.StatusRequestTimeout
	if errors.Is(err, client.ErrOutcomeUnknown) || !isClientError && code != http.StatusInsufficientStorage {
		return err
	}
	problem, _ := errors.AsType[*client.Problem](err)
	return &load.Rejection{
		IsMissing: code == http.StatusNotFound || code == http.StatusGone, IsTicketRefused: problem.Ticket != "", Detail: err.Error(),
	}
}

func (a *httpAPI) GetStatus(route load.Route, id string, done func(checker.Observation, error)) {
	gateways := a.getClient(route)
	startCall(a.loop, func() (checker.Observation, error) {
		return a.convertStatus(gateways.GetStatus(a.loop.ctx, id, client.LevelDelivered))
	}, done)
}

func (a *httpAPI) ListPeers(route load.Route, id string, done func(checker.Observation, error)) {
	gateways := a.getClient(route)
	startCall(a.loop, func() (checker.Observation, error) {
		observation := checker.Observation{IsSnapshot: true, HasRequired: true}
		for filter := (client.PeerFilter{Limit: protocol.MaxPeerLimit}); ; {
			page, err := gateways.ListPeers(a.loop.ctx, id, filter)
			for index := 0; err == nil && index < len(page.Peers); index++ {
				err = a.addPeer(&observation, &page.Peers[index])
			}
			if err != nil {
				return observation, convertError(err)
			}
			observation.UnresolvedSites = append(observation.UnresolvedSites, load.ConvertSites(page.UnresolvedSites, a.siteIndexes)...)
			filter.After = page.Next
			if page.Next == "" {
				return observation, nil
			}
		}
	}, done)
}

func (a *httpAPI) Watch(route load.Route, id string, handle func(load.Step, error)) {
	events := a.getClient(route).WatchPeers(a.loop.ctx, id, client.WatchOptions{Format: client.PeerRanges})
	a.loop.workers.Go(func() {
		step := load.Step{Observation: checker.Observation{IsSnapshot: true, HasRequired: true}}
		for event, err := range events {
			if err == nil && event.Peers != nil {
				err = a.addGroup(&step.Observation, event.Peers)
			}
			if err != nil {
				a.loop.runCallback(func() { handle(load.Step{}, convertError(err)) })
				return
			}
			if event.Progress != nil {
				step.Outcome, step.UnresolvedSites = checker.Outcome(event.Progress.Outcome), load.ConvertSites(event.Progress.UnresolvedSites, a.siteIndexes)
				// Without a pending target, only an unresolved site keeps the outcome pending.
				step.IsLast = event.Progress.Pending == 0 && (len(step.UnresolvedSites) == 0 || step.Outcome != checker.OutcomePending)
				a.loop.runCallback(func() { handle(step, nil) })
				if step.IsLast {
					return
				}
				step = load.Step{Observation: checker.Observation{HasRequired: len(step.UnresolvedSites) > 0}}
			}
		}
		a.loop.runCallback(func() {
			handle(load.Step{}, &load.Rejection{Detail: "the event stream ended while targets were pending"})
		})
	})
}

func (a *httpAPI) GetClearance(route load.Route, id, zone string, done func(bool, error)) {
	gateways := a.getClient(route)
	startCall(a.loop, func() (bool, error) {
		clearance, err := gateways.GetClearance(a.loop.ctx, id, zone, client.LevelDelivered)
		return err == nil && clearance.Clear, convertError(err)
	}, done)
}

func (a *httpAPI) GetTicket(route load.Route, site int, done func(string, error)) {
	gateways, ticket := a.getClient(route), ""
	a.loop.startAction(func() (err error) {
		ticket, err = gateways.GetTicket(a.loop.ctx, a.scenario.Sites[site].Name)
		return convertError(err)
	}, func(err error) { done(ticket, err) })
}

func (a *httpAPI) SetPositions(route load.Route, site int, moves load.PositionBatch, done func(error)) {
	gateways, batch := a.getClient(route), client.Positions{Positions: moves.Positions, AsOf: moves.Ticket}
	if moves.TTL > 0 {
		batch.TTL = new(client.TTL(moves.TTL))
	}
	if moves.Lookahead > 0 {
		batch.Lookahead = new(client.Duration(moves.Lookahead))
	}
	a.loop.startAction(func() error {
		return convertError(gateways.SetPositions(a.loop.ctx, a.scenario.Sites[site].Name, batch))
	}, done)
}

func (a *httpAPI) RemoveMember(route load.Route, node int, done func(error)) {
	gateways := a.getClient(route)
	a.loop.startAction(func() error {
		ctx, cancel := context.WithTimeout(a.loop.ctx, attemptTimeout)
		defer cancel()
		_, err := gateways.RemoveMember(ctx, a.nodes[node].Name)
		return convertError(err)
	}, done)
}

func (a *httpAPI) SetParked(route load.Route, node int, isParked bool, done func(error)) {
	gateways, name := a.getClient(route), a.nodes[node].Name
	a.loop.startAction(func() (err error) {
		ctx, cancel := context.WithTimeout(a.loop.ctx, attemptTimeout)
		defer cancel()
		if isParked {
			_, err = gateways.ParkMember(ctx, name, "lab")
		} else {
			_, err = gateways.UnparkMember(ctx, name)
		}
		return convertError(err)
	}, done)
}

func (a *httpAPI) FindLeader(route load.Route, site int, done func(int, error)) {
	gateways := a.getClient(route)
	startCall(a.loop, func() (int, error) {
		health, err := gateways.GetSite(a.loop.ctx, a.scenario.Sites[site].Name)
		if err != nil {
			return 0, convertError(err)
		}
		leader, isKnown := a.nodeIndexes[health.Leader]
		if !isKnown {
			return 0, fmt.Errorf("site %s has no leader", health.Name)
		}
		return leader, nil
	}, done)
}
