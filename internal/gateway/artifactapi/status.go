package artifactapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// getStatus needs no permission for the origin, and covers only the token's sites.
func getStatus(x Exchange) error {
	query := protocol.ArtifactPeersQuery{Selector: x.ReadText("selector"), Level: x.ReadLevel()}
	wait, limit := x.ReadWait(), cmp.Or(x.ReadInteger("limit", client.MaxArtifactPeerLimit), protocol.DefaultPeerLimit)
	states, stateErr := parseStates(x.ReadText("state"))
	after, cursorErr := parseCursor(x.ReadText("after"))
	name, nameErr := parsePathName(x)
	sites, selectorErr := selectSites(x, query.Selector)
	if err := cmp.Or(x.GetQueryError(), stateErr, cursorErr, nameErr, selectorErr); err != nil {
		return err
	}
	query.Artifact = name
	var deadline time.Time
	if wait != nil {
		deadline = time.Now().Add(*wait)
	}
	for {
		// A wait lists the peers only in the read with which it expects to end.
		isLast := !time.Now().Before(deadline)
		if query.States = nil; isLast || slices.Contains(states, protocol.ArtifactCurrent) {
			query.States = states
		}
		result, err := runSurvey(x, query, sites)
		if err != nil {
			return err
		}
		if status := result.summarize(string(name)); isLast || status.Complete {
			result.addPeers(status, after, limit)
			if wait != nil && !status.Complete {
				return x.WriteJSON(http.StatusConflict, status)
			}
			return x.WriteJSON(http.StatusOK, status)
		}
		if !sleep(x, min(pollInterval, time.Until(deadline))) {
			return nil
		}
	}
}

// sleep reports whether the client is still there after duration.
func sleep(x Exchange, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-x.GetRequest().Context().Done():
		return false
	}
}

func parseStates(text string) ([]protocol.ArtifactState, error) {
	missing := []protocol.ArtifactState{protocol.ArtifactPending, protocol.ArtifactRefused, protocol.ArtifactFailed}
	switch client.ArtifactState(text) { //nolint:exhaustive // The others are single states.
	case "":
		return append(missing, protocol.ArtifactCurrent), nil
	case client.ArtifactMissing:
		return missing, nil
	case client.ArtifactNone:
		return nil, nil
	}
	state, err := protocol.ParseEnum[protocol.ArtifactState]("state", text, protocol.ArtifactStateNames)
	if err != nil {
		return nil, convert.Problem(http.StatusBadRequest, "state", text, fmt.Errorf("%w, missing, none", err))
	}
	return []protocol.ArtifactState{state}, nil
}

// selectSites returns, in order, the sites of the token that selector allows. selector may be empty.
func selectSites(x Exchange, text string) (sites []string, err error) {
	rosters := x.ListRosters()
	selector, err := labelselector.Parse(cmp.Or(text, roster.SiteKey))
	if err != nil {
		return nil, convert.Problem(http.StatusBadRequest, "selector", text, fmt.Errorf("selector: %w", err))
	}
	if err := selector.CheckNames(rosters, rosters); err != nil {
		return nil, convert.Problem(http.StatusUnprocessableEntity, "selector", text, fmt.Errorf("selector: %w", err))
	}
	for _, site := range rosters {
		if selector.AllowsSite(site.Site) && x.GetClaims().AllowsSite(site.Site) {
			sites = append(sites, site.Site)
		}
	}
	if len(sites) == 0 {
		return nil, convert.Problem(http.StatusForbidden, "selector", text, errors.New("selector allows none of the sites of the token"))
	}
	slices.Sort(sites)
	return sites, nil
}

// peerCursor names the last peer of a page. The zero value precedes every peer.
type peerCursor struct {
	site  string
	index memberset.Index
}

func parseCursor(text string) (peerCursor, error) {
	if text == "" {
		return peerCursor{}, nil
	}
	site, indexText, _ := strings.Cut(text, "~")
	index, err := strconv.ParseUint(indexText, 10, 32)
	if err != nil {
		return peerCursor{}, convert.Problem(http.StatusBadRequest, "after", text, fmt.Errorf("after %q is not a cursor that a previous page returned", text))
	}
	return peerCursor{site: site, index: memberset.Index(index)}, nil
}

// addPeers gives status one page of peers, by site and index.
func (s *survey) addPeers(status *client.ArtifactStatus, after peerCursor, limit int) {
	last := after
	for _, site := range s.sites {
		if site.peers == nil || site.name < after.site {
			continue
		}
		for i := range site.peers.Peers {
			peer := &site.peers.Peers[i]
			if site.name == after.site && peer.Index <= after.index {
				continue
			}
			if len(status.Peers) == limit {
				status.Next = fmt.Sprintf("%s~%d", last.site, last.index)
				return
			}
			last = peerCursor{site: site.name, index: peer.Index}
			status.Peers = append(status.Peers, client.ArtifactPeer{
				Name: peer.Name, Site: site.name, State: client.ArtifactState(peer.State.String()),
				Assigned: peer.Assigned, Assignment: peer.Assignment, Has: peer.Held,
				Cause: string(peer.Cause), Detail: peer.Detail, Since: peer.Since.ToTime(), LastSeenAt: peer.LastSeenAt.ToTime(),
			})
		}
	}
}
