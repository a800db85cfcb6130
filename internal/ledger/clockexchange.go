package ledger

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/codec"
)

const (
	// clockProbeInterval is how long a voter whose clock has stopped cannot reveal that this one's has stopped too.
	clockProbeInterval = time.Second
	// verificationProbeInterval applies while a new run waits to join the quorum, and until each voter has been heard.
	verificationProbeInterval = 100 * time.Millisecond
	// maxHeldMessageCount bounds the messages that wait meanwhile. The group repeats those that are dropped.
	maxHeldMessageCount = 64
)

// handleConsensusMessage takes the sender's clock from data before the group acts on it.
func (r *Replica) handleConsensusMessage(now monotonic.Time, from string, data []byte) error {
	if runID, sentAt, err := consensus.ReadSender(data); err == nil {
		r.clock.observeReading(now, clockReading{name: from, runID: runID, readAt: sentAt})
		if r.leadership == nil && r.clock.peers.isVerifying(now) && !r.clock.peers.hasEarlierRun(now, r.Voters()) {
			// Nobody is left who could verify the bound, so holding messages would only delay the election or the cold start.
			r.clock.peers.isVerificationAbandoned = true
		}
		if !r.mayHear(now, from) {
			if len(r.clock.heldMessages) < maxHeldMessageCount {
				r.clock.heldMessages = append(r.clock.heldMessages, heldMessage{from: from, data: bytes.Clone(data)})
			}
			return nil
		}
	}
	r.releaseHeldMessages(now)
	return r.group.HandleMessage(now, from, data)
}

func (r *Replica) mayHear(now monotonic.Time, name string) bool {
	return r.clock.boundedID == 0 || r.clock.peers.mayJoinQuorum(now, name)
}

// heldMessage is a consensus message of a run that may not yet join the quorum.
type heldMessage struct {
	from string
	data []byte
}

func (r *Replica) releaseHeldMessages(now monotonic.Time) {
	for len(r.clock.heldMessages) > 0 && r.mayHear(now, r.clock.heldMessages[0].from) {
		held := r.clock.heldMessages[0]
		r.clock.heldMessages, r.hasNewWork = slices.Delete(r.clock.heldMessages, 0, 1), true
		if err := r.group.HandleMessage(now, held.from, held.data); err != nil {
			r.config.Logger.Warn("dropping a consensus message", "error", err)
		}
	}
}

// A probe and its echo both have the sender's run and clock, and then the prober's run and corrected time.
func (r *Replica) sendClockReading(now monotonic.Time, to string, kind byte, proberID uint64, probedAt monotonic.Time) {
	reading := codec.AppendUint(codec.AppendUint([]byte{kind}, r.group.RunID()), now)
	r.config.Host.SendToVoter(to, false, codec.AppendUint(codec.AppendUint(reading, proberID), probedAt))
}

func (r *Replica) sendClockProbe(now monotonic.Time, to string) {
	r.sendClockReading(now, to, clockProbeMessage, r.group.RunID(), r.clock.peers.getCorrectedTime(now))
}

func (r *Replica) sendVoterBound(now monotonic.Time, to string) {
	last := &r.state.Stamp
	if upper := r.clock.computeUpperAtLeast(now, last); last.ClockID != 0 && upper > 0 {
		r.config.Host.SendToVoter(to, false, codec.AppendUint(codec.AppendUint([]byte{voterBoundMessage}, last.ClockID), upper))
	}
}

func (r *Replica) handleVoterBound(now monotonic.Time, from string, reader *codec.Reader) error {
	bound := voterBound{clockID: reader.Uint(), upper: upperTime(reader.Bounded(math.MaxInt64)), receivedAt: now}
	if err := reader.Finish(); err != nil {
		return err
	}
	r.clock.recordVoterBound(from, bound)
	return nil
}

func (r *Replica) handleClockReading(now monotonic.Time, from string, kind byte, reader *codec.Reader) error {
	reading := clockReading{name: from, runID: reader.Uint(), readAt: monotonic.Time(reader.Bounded(math.MaxInt64))}
	proberID, probedAt := reader.Uint(), monotonic.Time(reader.Bounded(math.MaxInt64))
	if err := reader.Finish(); err != nil {
		return err
	}
	r.clock.observeReading(now, reading)
	switch {
	case kind == clockProbeMessage:
		r.sendClockReading(now, from, clockEchoMessage, proberID, probedAt)
		r.sendVoterBound(now, from)
		r.announceLeaves(now, from)
		r.sendDeviceAnchors(now, from)
	case proberID == r.group.RunID():
		r.clock.peers.recordRoundTrip(now, probedAt, reading)
	}
	return nil
}

func (r *Replica) handleDeviceClockMessage(now monotonic.Time, from string, kind byte, reader *codec.Reader) error {
	switch kind {
	case proofRequestMessage:
		return r.handleProofRequest(now, from, reader)
	case proofAnswerMessage:
		return r.handleProofAnswer(now, from, reader)
	case deviceAnchorsMessage:
		return r.handleDeviceAnchors(now, from, reader.Rest())
	default:
		r.handleLeafAnnouncement(now, from)
		return reader.Finish()
	}
}

// advanceClock keeps a replica able to continue the upper clock, and returns the next deadline.
func (r *Replica) advanceClock(now monotonic.Time) monotonic.Time {
	r.releaseHeldMessages(now)
	r.answerProofRequests(now)
	r.trackLeaderContact(now)
	return min(r.probeVoterClocks(now), r.queryLeaderClock(now))
}

func (r *Replica) probeVoterClocks(now monotonic.Time) monotonic.Time {
	interval := clockProbeInterval
	if r.clock.peers.hasUnheardVoter {
		interval = verificationProbeInterval
	}
	if r.clock.peers.isVerifying(now) {
		interval = verificationProbeInterval
	} else if r.leadership != nil {
		r.clock.peers.markVerified(now) // It has kept a quorum without the new runs.
	}
	if now.Sub(r.clock.probedAt) >= interval || r.clock.probedAt == 0 {
		r.clock.probedAt, r.clock.peers.hasUnheardVoter = now, false
		for _, name := range r.Voters() {
			if name != r.config.Self {
				r.sendClockProbe(now, name)
				r.clock.peers.hasUnheardVoter = r.clock.peers.hasUnheardVoter || r.clock.peers.byName[name] == nil
			}
		}
	}
	return r.clock.probedAt.Add(interval)
}

func (r *Replica) queryLeaderClock(now monotonic.Time) monotonic.Time {
	leader, _ := r.group.Leader()
	if leader == "" || leader == r.config.Self || r.state.Stamp.ClockID == 0 {
		return monotonic.Never
	}
	if query := r.clock.makeQuery(now); query != nil {
		// The probe corrects a leader whose clock has just stopped, before it answers.
		r.sendClockProbe(now, leader)
		r.config.Host.SendToVoter(leader, false, query)
	}
	return r.clock.nextQueryAt
}
