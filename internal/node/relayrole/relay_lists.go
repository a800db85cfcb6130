package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

const (
	// fallbackVersionBits is the low part of a relay list's version, which holds that of its fallbacks. The rest holds that of the site's roster.
	fallbackVersionBits = wire.FallbackVersionBits
)

// relayLists holds the list of relays that the devices of each site get.
type relayLists struct {
	bySite map[string]*relayListState
	// deadline is the earliest dueAt of a list that is not announced yet.
	deadline monotonic.Time
	// firstDueAt is when the first lists are announced.
	firstDueAt monotonic.Time
}

type relayListState struct {
	announced, latest wire.RelayList
	dueAt             monotonic.Time
}

func newRelayLists(startedAt monotonic.Time) *relayLists {
	return &relayLists{bySite: map[string]*relayListState{}, deadline: monotonic.Never, firstDueAt: startedAt.Add(FirstRelayListDelay)}
}

// getAnnounced returns an empty list with version 0 for a site that updateLists has not seen.
func (l *relayLists) getAnnounced(site string) wire.RelayList {
	if state := l.bySite[site]; state != nil {
		return state.announced
	}
	return wire.RelayList{}
}

// omitsRelay reports whether the latest list of site, announced or not, lacks the relay with this name.
func (l *relayLists) omitsRelay(site, name string) bool {
	state := l.bySite[site]
	return state != nil && !slices.ContainsFunc(state.latest.Relays, func(relay wire.RelayAddress) bool { return relay.Name == name })
}

// updateLists must be called at the deadline, and after each change of rosters or of the results of getFallbacks.
func (l *relayLists) updateLists(now monotonic.Time, rosters []*roster.Roster, getFallbacks func(site string) wire.RelayList) {
	l.deadline = monotonic.Never
	for _, site := range rosters {
		fallbacks, state := getFallbacks(site.Site), l.bySite[site.Site]
		if state == nil {
			state = &relayListState{dueAt: l.firstDueAt}
			l.bySite[site.Site] = state
		}
		relays := append(roster.ListRelays(site.Site, []*roster.Roster{site}), fallbacks.Relays...)
		if slices.ContainsFunc(state.latest.Relays, func(relay wire.RelayAddress) bool { return !slices.Contains(relays, relay) }) {
			state.dueAt = now.Add(relayRemovalDelay)
		}
		state.latest = wire.RelayList{Version: site.Version<<fallbackVersionBits | min(fallbacks.Version, 1<<fallbackVersionBits-1), Relays: relays}
		if now >= state.dueAt {
			state.announced = state.latest
		} else {
			l.deadline = min(l.deadline, state.dueAt)
		}
	}
}
