package receipts

import (
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// OpenKind selects a set of targets whose state can still change.
type OpenKind uint8

// The values of OpenKind. The first two equal the protocol.Level that they await.
const (
	AwaitingDelivered OpenKind = iota
	AwaitingApplied
	StillPending
	OpenKindCount
)

// GetOpen returns the targets that a change of that kind can affect.
func (r *State) GetOpen(kind OpenKind) memberset.Set {
	if kind == StillPending {
		return r.GetPending()
	}
	return r.Awaited[kind]
}
