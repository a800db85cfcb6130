package fsm

import (
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
)

// observer receives the effects of applied commands. It must not change the state.
type observer interface {
	core.Observer
	messages.Observer
}

// State is the deterministic state machine. Only ApplyCommand, ApplyElection, ApplyResumption and ApplyCharter change what a snapshot holds.
//
// Each part has its own fields, and embeds the parts that it may use:
//
//	State -> ZoneRegistry -> Store -> RecentMessages -> SiteTable -> StateCore
//	                      -> MemberRegistry -----------------> SiteTable
//
// Artifacts uses Store and MemberRegistry too. The methods of State itself change several parts.
type State struct {
	*zones.ZoneRegistry
	Artifacts *artifacts.Registry
	Nonces    nonceTable
}

// Config is what a state needs from its replica. Nothing replicated depends on CacheBytes.
type Config struct {
	SiteName   string
	Observer   observer
	Pages      paging.Store
	CacheBytes int
}

// NewState returns a state without rosters and without an epoch.
func NewState(config Config) *State {
	sites := core.NewSiteTable(config.SiteName, config.Observer)
	store := messages.NewStore(sites, config.Observer, config.Pages, config.CacheBytes)
	memberRegistry := &members.MemberRegistry{SiteTable: sites}
	return &State{
		ZoneRegistry: &zones.ZoneRegistry{MemberRegistry: memberRegistry, Store: store},
		Artifacts:    artifacts.NewRegistry(store, memberRegistry, config.Observer),
	}
}
