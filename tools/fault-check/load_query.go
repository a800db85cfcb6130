package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
)

// settleTimeout bounds the wait for pending targets after the load.
const settleTimeout = time.Minute

func (l *load) recordStatus(start timestamp, status *client.Status) {
	l.writeEvent(event{Observation: &observation{interval: endInterval(start), ID: status.ID, UnresolvedSites: status.UnresolvedSites, UnverifiedSites: status.UnverifiedSites,
		Status: &statusCounts{status.Required, status.Outcome, status.ThresholdCount}}})
}

func (l *load) watchPeers(ctx context.Context, api *client.Client, id string) (hasRefusal bool) {
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	start := getTime()
	for update, err := range api.WatchPeers(ctx, id, client.WatchOptions{}) {
		if err == nil && update.Peers != nil {
			peers := map[string]client.PeerState{}
			for _, name := range update.Peers.Names {
				peers[name] = update.Peers.PeerState
			}
			hasRefusal = hasRefusal || update.Peers.State == client.StateRefused
			l.writeEvent(event{Observation: &observation{interval: endInterval(start), ID: id, Peers: peers}})
		}
	}
	return hasRefusal
}

func readPeers(ctx context.Context, api *client.Client, id string) (*observation, error) {
	start := getTime()
	page, err := api.ListPeers(ctx, id, client.PeerFilter{})
	result := &observation{interval: endInterval(start), ID: id, ErrorCode: client.GetStatusCode(err)}
	if result.ErrorCode == http.StatusNotFound || result.ErrorCode == http.StatusGone {
		return result, nil
	} else if err != nil {
		return nil, err
	}
	result.HasAllPeers, result.UnresolvedSites, result.Peers = true, page.UnresolvedSites, map[string]client.PeerState{}
	for _, peer := range page.Peers {
		result.Peers[peer.Name] = peer.PeerState
	}
	return result, nil
}

// queryOldMessages reads and replays accepted messages of every age through one gateway.
func (l *load) queryOldMessages(ctx context.Context, api *client.Client) {
	for l.continueAfter(ctx, 50*time.Millisecond) {
		l.mutex.Lock()
		candidates := l.accepted[max(0, len(l.accepted)-drawElement([]int{50, 2000, len(l.accepted)})):]
		l.mutex.Unlock()
		if len(candidates) == 0 {
			continue
		}
		p, start := drawElement(candidates), getTime()
		status, err := api.GetStatus(ctx, p.ID, client.LevelDelivered)
		if err == nil {
			l.recordStatus(start, status)
		}
		peers, err := readPeers(ctx, api, p.ID)
		if err == nil {
			l.writeEvent(event{Observation: peers})
		}
		if p.Retention+historyBySite[getSite(p.Sender)] > longRetention {
			l.replayKey(ctx, api, p)
		}
	}
}

func (l *load) replayKey(ctx context.Context, api *client.Client, p *publish) {
	publication, result, start := p.buildPublication(), replay{Key: p.Key, HasOtherContent: rand.IntN(4) == 0}, getTime()
	if result.HasOtherContent {
		publication.Payload[p.Size-1]++
	}
	status, err := api.Publish(ctx, publication)
	if err == nil {
		result.ID = status.ID
	}
	result.interval, result.RejectionCode = endInterval(start), getRejectionCode(err)
	l.writeEvent(event{Replay: &result})
}

func (o *observation) hasPendingPeer() bool {
	for _, peer := range o.Peers {
		if peer.State == client.StatePending {
			return true
		}
	}
	return false
}

// readFinalStates publishes at each priority once more, and records the settled state of every accepted message.
func (l *load) readFinalStates(ctx context.Context) {
	for _, site := range sites {
		for index, priority := range priorities {
			p := newPublish(site+"/final", index+1)
			p.Priority, p.IsFinal = priority, true
			l.publishOnce(ctx, l.newClient(site), p)
		}
	}
	deadline := getTime() + settleTimeout
	var group sync.WaitGroup
	for chunk := range slices.Chunk(l.accepted, len(l.accepted)/128+1) {
		group.Go(func() {
			api := l.newClient("")
			for len(chunk) > 0 {
				var result *observation
				retryCall(ctx, func() (err error) {
					result, err = readPeers(ctx, api, chunk[0].ID)
					return err
				})
				if result.hasPendingPeer() && getTime() < deadline {
					sleepFor(ctx, 500*time.Millisecond)
					continue
				}
				result.IsFinal, chunk = true, chunk[1:]
				l.writeEvent(event{Observation: result})
			}
		})
	}
	group.Wait()
	sleepFor(ctx, 5*time.Second) // Applications read the last entries.
}
