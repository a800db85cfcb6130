package main

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// settleTimeout bounds the wait for pending targets after the load.
const settleTimeout = time.Minute

func (l *load) recordStatus(during record.Interval, status *client.Status, level client.Level, waitCode int) {
	digest := status.SHA256[:min(len(status.SHA256), 2*digestPrefixBytes)]
	l.writeEvent(record.Event{Observation: &record.Observation{Interval: during, ID: status.ID, UnresolvedSites: status.UnresolvedSites, UnverifiedSites: status.UnverifiedSites,
		Status: &record.StatusCounts{Counts: status.Required, Outcome: status.Outcome, ThresholdCount: status.ThresholdCount, Digest: digest, Level: level, WaitCode: waitCode}}})
}

func (l *load) watchPeers(ctx context.Context, api *client.Client, id string) (hasRefusal bool) {
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	start := record.GetTime()
	for update, err := range api.WatchPeers(ctx, id, client.WatchOptions{}) {
		if err == nil && update.Peers != nil {
			peers := map[string]client.PeerState{}
			for _, name := range update.Peers.Names {
				peers[name] = update.Peers.PeerState
			}
			hasRefusal = hasRefusal || update.Peers.State == client.StateRefused
			l.writeEvent(record.Event{Observation: &record.Observation{Interval: record.EndInterval(start), ID: id, Peers: peers}})
		}
	}
	return hasRefusal
}

// readPeers reads every page. It omits the peers of a site that was unresolved for any of them.
func readPeers(ctx context.Context, api *client.Client, id string) (*record.Observation, error) {
	result := &record.Observation{Interval: record.Interval{Start: record.GetTime()}, ID: id, HasAllPeers: true, Peers: map[string]client.PeerState{}}
	for filter := (client.PeerFilter{Limit: drawElement([]int{5, 1000, 1000})}); ; {
		page, err := api.ListPeers(ctx, id, filter)
		if code := client.GetStatusCode(err); (response{code: code}).isDefinite() {
			return &record.Observation{Interval: record.EndInterval(result.Start), ID: id, ErrorCode: code}, nil
		} else if err != nil {
			return nil, err
		}
		result.End, result.UnresolvedSites = record.GetTime(), append(result.UnresolvedSites, page.UnresolvedSites...)
		for _, peer := range page.Peers {
			result.Peers[peer.Name] = peer.PeerState
		}
		if filter.After = page.Next; page.Next == "" {
			maps.DeleteFunc(result.Peers, func(name string, _ client.PeerState) bool {
				return slices.Contains(result.UnresolvedSites, record.GetSite(name))
			})
			return result, nil
		}
	}
}

func (l *load) recordPeers(ctx context.Context, api *client.Client, id string) {
	if peers, err := readPeers(ctx, api, id); err == nil {
		l.writeEvent(record.Event{Observation: peers})
	}
}

// recordMessage reads the status and the peers of a message.
func (l *load) recordMessage(ctx context.Context, api *client.Client, id string) {
	start := record.GetTime()
	if status, err := api.GetStatus(ctx, id, client.LevelDelivered); err == nil {
		l.recordStatus(record.EndInterval(start), status, "", 0)
	}
	l.recordPeers(ctx, api, id)
}

// drawAccepted returns one of the last recentCount accepted messages, or nil.
func (l *load) drawAccepted(recentCount int) *record.Publish {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.accepted) == 0 {
		return nil
	}
	return drawElement(l.accepted[max(0, len(l.accepted)-recentCount):])
}

// queryOldMessages reads and replays accepted messages of every age through one gateway.
func (l *load) queryOldMessages(ctx context.Context, api *client.Client) {
	for l.continueAfter(ctx, 50*time.Millisecond) {
		p := l.drawAccepted(drawElement([]int{50, 2000, math.MaxInt}))
		if p == nil {
			continue
		}
		l.recordMessage(ctx, api, p.ID)
		if p.Retention+record.ParametersBySite[record.GetSite(p.Sender)].History > record.LongRetention {
			l.replayKey(ctx, api, p)
		}
	}
}

func (l *load) replayKey(ctx context.Context, api *client.Client, p *record.Publish) {
	publication, result, start := buildPublication(p), record.Replay{Key: p.Key, HasOtherContent: rand.IntN(4) == 0}, record.GetTime()
	if result.HasOtherContent {
		publication.Payload[p.Size-1]++
	}
	status, err := api.Publish(ctx, publication)
	if err == nil {
		result.ID, result.IsReplayed = status.ID, status.Replayed
	}
	result.Interval, result.RejectionCode = record.EndInterval(start), getRejectionCode(err)
	l.writeEvent(record.Event{Replay: &result})
}

// readFinalStates records the settled state of every accepted message.
func (l *load) readFinalStates(ctx context.Context) {
	deadline := record.GetTime() + settleTimeout
	var group sync.WaitGroup
	for chunk := range slices.Chunk(l.accepted, len(l.accepted)/128+1) {
		group.Go(func() {
			api := l.newClient("")
			for len(chunk) > 0 {
				var result *record.Observation
				retryCall(ctx, func() (err error) {
					result, err = readPeers(ctx, api, chunk[0].ID)
					return err
				})
				if (result.HasPendingPeer() || len(result.ListUnappliedPeers(chunk[0])) > 0) && !chunk[0].MayStayPending && record.GetTime() < deadline {
					sleepFor(ctx, 500*time.Millisecond)
					continue
				}
				result.IsFinal, chunk = true, chunk[1:]
				l.writeEvent(record.Event{Observation: result})
			}
		})
	}
	group.Wait()
	sleepFor(ctx, l.drainDuration)
}
