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
func (c *clock) handleConsensusMessage(now monotonic.Time, from string, data []byte) error {
	if runID, sentAt, err := consensus.ReadSender(data); err == nil {
		c.observeReading(now, clockReading{name: from, runID: runID, readAt: sentAt})
		if !c.host.isLeading() && c.peers.isVerifying(now) && !c.peers.hasEarlierRun(now, c.host.Voters()) {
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
	return c.host.getGroup().HandleMessage(now, from, data)
}

func (c *clock) mayHear(now monotonic.Time, name string) bool {
	return c.boundedID == 0 || c.peers.mayJoinQuorum(now, name)
}

// heldMessage is a consensus message of a run that may not yet join the quorum.
type heldMessage struct {
	from string
	data []byte
}

func (c *clock) releaseHeldMessages(now monotonic.Time) {
	for len(c.heldMessages) > 0 && c.mayHear(now, c.heldMessages[0].from) {
		held := c.heldMessages[0]
		c.heldMessages = slices.Delete(c.heldMessages, 0, 1)
		c.host.noteNewWork()
		if err := c.host.getGroup().HandleMessage(now, held.from, held.data); err != nil {
			c.logger.Warn("dropping a consensus message", "error", err)
		}
	}
}

// A probe and its echo both have the sender's run and clock, and then the prober's run and corrected time.
func (c *clock) sendClockReading(now monotonic.Time, to string, kind byte, proberID uint64, probedAt monotonic.Time) {
	reading := codec.AppendUint(codec.AppendUint([]byte{kind}, c.host.getGroup().RunID()), now)
	c.host.sendToVoter(to, codec.AppendUint(codec.AppendUint(reading, proberID), probedAt))
}

func (c *clock) sendClockProbe(now monotonic.Time, to string) {
	c.sendClockReading(now, to, clockProbeMessage, c.host.getGroup().RunID(), c.peers.getCorrectedTime(now))
}

func (c *clock) sendVoterBound(now monotonic.Time, to string) {
	last := c.host.getLastStamp()
	if upper := c.computeUpperAtLeast(now, last); last.ClockID != 0 && upper > 0 {
		c.host.sendToVoter(to, codec.AppendUint(codec.AppendUint([]byte{voterBoundMessage}, last.ClockID), upper))
	}
}

func (c *clock) handleVoterBound(now monotonic.Time, from string, reader *codec.Reader) error {
	bound := voterBound{clockID: reader.Uint(), upper: upperTime(reader.Bounded(math.MaxInt64)), receivedAt: now}
	if err := reader.Finish(); err != nil {
		return err
	}
	c.recordVoterBound(from, bound)
	return nil
}

func (c *clock) handleClockReading(now monotonic.Time, from string, kind byte, reader *codec.Reader) error {
	reading := clockReading{name: from, runID: reader.Uint(), readAt: monotonic.Time(reader.Bounded(math.MaxInt64))}
	proberID, probedAt := reader.Uint(), monotonic.Time(reader.Bounded(math.MaxInt64))
	if err := reader.Finish(); err != nil {
		return err
	}
	c.observeReading(now, reading)
	switch {
	case kind == clockProbeMessage:
		c.sendClockReading(now, from, clockEchoMessage, proberID, probedAt)
		c.sendVoterBound(now, from)
		c.announceLeaves(now, from)
		c.sendDeviceAnchors(now, from)
	case proberID == c.host.getGroup().RunID():
		c.peers.recordRoundTrip(now, probedAt, reading)
	}
	return nil
}

// handleMessage processes the rest of a message for whose kind isClockMessage is true.
func (c *clock) handleMessage(now monotonic.Time, from string, kind byte, reader *codec.Reader) error {
	switch kind {
	case clockQueryMessage:
		c.host.sendToVoter(from, c.answerQuery(now, reader))
		return reader.Finish()
	case clockAnswerMessage:
		if c.host.isLeading() {
			return nil // It has arrived after an election.
		}
		c.handleAnswer(now, reader, c.host.getLastStamp())
		return reader.Finish()
	case clockProbeMessage, clockEchoMessage:
		return c.handleClockReading(now, from, kind, reader)
	case voterBoundMessage:
		return c.handleVoterBound(now, from, reader)
	case proofRequestMessage:
		return c.handleProofRequest(now, from, reader)
	case proofAnswerMessage:
		return c.handleProofAnswer(now, from, reader)
	case deviceAnchorsMessage:
		return c.handleDeviceAnchors(now, from, reader.Rest())
	default:
		c.handleLeafAnnouncement(now, from)
		return reader.Finish()
	}
}

// advanceClock keeps a replica able to continue the upper clock, and returns the next deadline.
func (c *clock) advanceClock(now monotonic.Time) monotonic.Time {
	c.releaseHeldMessages(now)
	c.answerProofRequests(now)
	c.trackLeaderContact(now)
	return min(c.probeVoterClocks(now), c.queryLeaderClock(now))
}

func (c *clock) probeVoterClocks(now monotonic.Time) monotonic.Time {
	interval := clockProbeInterval
	if c.peers.hasUnheardVoter {
		interval = verificationProbeInterval
	}
	if c.peers.isVerifying(now) {
		interval = verificationProbeInterval
	} else if c.host.isLeading() {
		c.peers.markVerified(now) // It has kept a quorum without the new runs.
	}
	if now.Sub(c.probedAt) >= interval || c.probedAt == 0 {
		c.probedAt, c.peers.hasUnheardVoter = now, false
		for _, name := range c.host.Voters() {
			if name != c.self {
				c.sendClockProbe(now, name)
				c.peers.hasUnheardVoter = c.peers.hasUnheardVoter || c.peers.byName[name] == nil
			}
		}
	}
	return c.probedAt.Add(interval)
}

func (c *clock) queryLeaderClock(now monotonic.Time) monotonic.Time {
	leader, _ := c.host.getGroup().Leader()
	if leader == "" || leader == c.self || c.host.getLastStamp().ClockID == 0 {
		return monotonic.Never
	}
	if query := c.makeQuery(now); query != nil {
		// The probe corrects a leader whose clock has just stopped, before it answers.
		c.sendClockProbe(now, leader)
		c.host.sendToVoter(leader, query)
	}
	return c.nextQueryAt
}

// isClockMessage reports whether a message between voters with the first byte kind belongs to the clock.
func isClockMessage(kind byte) bool {
	switch kind {
	case clockQueryMessage, clockAnswerMessage, clockProbeMessage, clockEchoMessage, voterBoundMessage,
		leafAnnouncementMessage, proofRequestMessage, proofAnswerMessage, deviceAnchorsMessage:
		return true
	}
	return false
}
