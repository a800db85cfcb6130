package ledger

import (
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// replicaClockHost implements clockHost.
type replicaClockHost struct{ *Replica }

func (r *Replica) getClockConfig() clockConfig {
	return clockConfig{self: r.config.Self, host: replicaClockHost{r}, random: r.config.Random, logger: r.config.Logger}
}

func (h replicaClockHost) getGroup() *consensus.Group    { return h.group }
func (h replicaClockHost) isLeading() bool               { return h.leadership != nil }
func (h replicaClockHost) getLastStamp() *stamp          { return &h.state.Stamp }
func (h replicaClockHost) getTimeline() uint64           { return h.state.Timeline }
func (h replicaClockHost) getLiveMembers() memberset.Set { return h.state.own.index.Live() }
func (h replicaClockHost) noteNewWork()                  { h.hasNewWork = true }

func (h replicaClockHost) sendToVoter(name string, data []byte) {
	h.config.Host.SendToVoter(name, false, data)
}

func (h replicaClockHost) getLeafLinks() (links LeafLinks, hasLinks bool) {
	links, hasLinks = h.config.Host.(LeafLinks)
	return links, hasLinks
}
