package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/clock"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// isClockMessage reports whether a message between voters with the first byte kind belongs to the clock.
func isClockMessage(kind byte) bool {
	switch kind {
	case protocol.ClockQueryMessage, protocol.ClockAnswerMessage, protocol.ClockProbeMessage, protocol.ClockEchoMessage, protocol.VoterBoundMessage,
		protocol.DeviceAnchorsMessage:
		return true
	}
	return false
}

// replicaClockHost implements Host.
type replicaClockHost struct{ *Replica }

func (r *Replica) getClockConfig() clock.Config {
	return clock.Config{Self: r.config.Self, Host: replicaClockHost{r}, Random: r.config.Random, Logger: r.config.Logger}
}

func (h replicaClockHost) GetGroup() *consensus.Group      { return h.group }
func (h replicaClockHost) IsLeading() bool                 { return h.leadership != nil }
func (h replicaClockHost) GetLastStamp() *ledgertime.Stamp { return &h.state.Stamp }
func (h replicaClockHost) GetTimeline() uint64             { return h.state.Timeline }
func (h replicaClockHost) GetLiveMembers() memberset.Set   { return h.state.Own.Index.Live() }
func (h replicaClockHost) NoteNewWork()                    { h.hasNewWork = true }

func (h replicaClockHost) IsRobot(index memberset.Index) bool {
	return h.state.Own != nil && h.GetLiveMembers().Contains(index) && h.state.IsRobot(index)
}

func (h replicaClockHost) SendToVoter(name string, data []byte) {
	h.config.Host.SendToVoter(name, false, data)
}

// readTime converts a local time of the leader.
func (r *Replica) readTime(local monotonic.Time) protocol.Time {
	return protocol.Time{Timeline: r.state.Timeline, Upper: r.clock.GetUpper(local)}
}
