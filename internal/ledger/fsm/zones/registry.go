package zones

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
)

// ZoneRegistry has the closures of zones, publishes them as messages, and decides their clearance.
type ZoneRegistry struct {
	*members.MemberRegistry
	*messages.Store
	Zones ZoneTable
}
