package clock

import (
	"bytes"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// maxHeldMessageCount bounds the messages that wait for a new run to join the quorum. The group repeats those that are dropped.
const maxHeldMessageCount = 64

// HandleConsensusMessage takes the sender's clock from data before the group acts on it.
func (c *Clock) HandleConsensusMessage(now monotonic.Time, from string, data []byte) error {
	if runID, sentAt, err := consensus.ReadSender(data); err == nil {
		c.observeReading(now, clockReading{name: from, runID: runID, readAt: sentAt})
		if !c.Host.IsLeading() && c.peers.isVerifying(now) && !c.peers.hasEarlierRun(now, c.Host.Voters()) {
			// Nobody is left who could verify the bound, so holding messages would only delay the election or the cold start.
			c.peers.isVerificationAbandoned = true
		}
		if !c.mayHear(now, from) {
			if len(c.heldMessages) < maxHeldMessageCount {
				c.heldMessages = append(c.heldMessages, heldMessage{from: from, data: bytes.Clone(data)})
			}
			return nil
		}
	}
	c.releaseHeldMessages(now)
	return c.Host.GetGroup().HandleMessage(now, from, data)
}

func (c *Clock) mayHear(now monotonic.Time, name string) bool {
	return c.boundedID == 0 || c.peers.mayJoinQuorum(now, name)
}

// heldMessage is a consensus message of a run that may not yet join the quorum.
type heldMessage struct {
	from string
	data []byte
}

func (c *Clock) releaseHeldMessages(now monotonic.Time) {
	for len(c.heldMessages) > 0 && c.mayHear(now, c.heldMessages[0].from) {
		held := c.heldMessages[0]
		c.heldMessages = slices.Delete(c.heldMessages, 0, 1)
		c.Host.NoteNewWork()
		if err := c.Host.GetGroup().HandleMessage(now, held.from, held.data); err != nil {
			c.Logger.Warn("dropping a consensus message", "error", err)
		}
	}
}

// A probe and its echo both have the sender's run and clock, and then the prober's run and corrected time.
func (c *Clock) sendClockReading(now monotonic.Time, to string, kind byte, proberID uint64, probedAt monotonic.Time) {
	reading := codec.AppendUint(codec.AppendUint([]byte{kind}, c.Host.GetGroup().RunID()), now)
	c.Host.SendToVoter(to, codec.AppendUint(codec.AppendUint(reading, proberID), probedAt))
}

func (c *Clock) sendClockProbe(now monotonic.Time, to string) {
	c.sendClockReading(now, to, protocol.ClockProbeMessage, c.Host.GetGroup().RunID(), c.peers.getCorrectedTime(now))
}

func (c *Clock) sendVoterBound(now monotonic.Time, to string) {
	last := c.Host.GetLastStamp()
	if upper := c.computeUpperAtLeast(now, last); last.ClockID != 0 && upper > 0 {
		c.Host.SendToVoter(to, codec.AppendUint(codec.AppendUint([]byte{protocol.VoterBoundMessage}, last.ClockID), upper))
	}
}

func (c *Clock) handleVoterBound(now monotonic.Time, from string, reader *codec.Reader) error {
	bound := voterBound{clockID: reader.Uint(), upper: ledgertime.Upper(reader.Bounded(math.MaxInt64)), receivedAt: now}
	if err := reader.Finish(); err != nil {
		return err
	}
	c.recordVoterBound(from, bound)
	return nil
}

func (c *Clock) handleClockReading(now monotonic.Time, from string, kind byte, reader *codec.Reader) error {
	reading := clockReading{name: from, runID: reader.Uint(), readAt: monotonic.Time(reader.Bounded(math.MaxInt64))}
	proberID, probedAt := reader.Uint(), monotonic.Time(reader.Bounded(math.MaxInt64))
	if err := reader.Finish(); err != nil {
		return err
	}
	c.observeReading(now, reading)
	switch {
	case kind == protocol.ClockProbeMessage:
		c.sendClockReading(now, from, protocol.ClockEchoMessage, proberID, probedAt)
		c.sendVoterBound(now, from)
		c.sendDeviceAnchors(now, from)
	case proberID == c.Host.GetGroup().RunID():
		c.peers.recordRoundTrip(now, probedAt, reading)
	}
	return nil
}

// HandleMessage processes the rest of a message for whose kind isClockMessage is true.
func (c *Clock) HandleMessage(now monotonic.Time, from string, kind byte, reader *codec.Reader) error {
	switch kind {
	case protocol.ClockQueryMessage:
		c.Host.SendToVoter(from, c.answerQuery(now, reader))
		return reader.Finish()
	case protocol.ClockAnswerMessage:
		if c.Host.IsLeading() {
			return nil // It has arrived after an election.
		}
		c.handleAnswer(now, reader, c.Host.GetLastStamp())
		return reader.Finish()
	case protocol.ClockProbeMessage, protocol.ClockEchoMessage:
		return c.handleClockReading(now, from, kind, reader)
	case protocol.VoterBoundMessage:
		return c.handleVoterBound(now, from, reader)
	default:
		return c.handleDeviceAnchors(now, from, reader.Rest())
	}
}

// Advance keeps a replica able to continue the upper clock, and returns the next deadline.
func (c *Clock) Advance(now monotonic.Time) monotonic.Time {
	c.releaseHeldMessages(now)
	c.checkShortLeads(now)
	return min(c.probeVoterClocks(now), c.queryLeaderClock(now))
}

func (c *Clock) probeVoterClocks(now monotonic.Time) monotonic.Time {
	interval := ClockProbeInterval
	if c.peers.hasUnheardVoter {
		interval = verificationProbeInterval
	}
	if c.peers.isVerifying(now) {
		interval = verificationProbeInterval
	} else if c.Host.IsLeading() {
		c.peers.markVerified(now) // It has kept a quorum without the new runs.
	}
	if now.Sub(c.probedAt) >= interval || c.probedAt == 0 {
		c.probedAt, c.peers.hasUnheardVoter = now, false
		for _, name := range c.Host.Voters() {
			if name != c.Self {
				c.sendClockProbe(now, name)
				c.peers.hasUnheardVoter = c.peers.hasUnheardVoter || c.peers.byName[name] == nil
			}
		}
	}
	return c.probedAt.Add(interval)
}

func (c *Clock) queryLeaderClock(now monotonic.Time) monotonic.Time {
	leader, _ := c.Host.GetGroup().Leader()
	if leader == "" || leader == c.Self || c.Host.GetLastStamp().ClockID == 0 {
		return monotonic.Never
	}
	if query := c.makeQuery(now); query != nil {
		// The probe corrects a leader whose clock has just stopped, before it answers.
		c.sendClockProbe(now, leader)
		c.Host.SendToVoter(leader, query)
	}
	return c.nextQueryAt
}
