package clock

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// A leader whose own leaves give no proof asks the other voters to ping theirs. An acknowledgement proves that the voter's clock
// has run since that link opened. The leader accepts it if the link precedes a clock probe from at least pauseRevealTime ago:
// what its own clock has lost since that probe, the reading in the answer reveals.

// maxPendingProofRequestCount covers the requests of pauseRevealTime.
const maxPendingProofRequestCount = int(pauseRevealTime / LeafPingInterval)

// voterProofs is the soft state of that exchange.
type voterProofs struct {
	// ProvenAt is the send time of the latest request that has an accepted answer.
	ProvenAt monotonic.Time
	// announcedAt is when another voter last stated that it has a leaf to ping.
	announcedAt monotonic.Time
	// pending has the requests of other voters that no acknowledgement covers yet, oldest first.
	pending []proofRequest
}

// proofRequest was sent by the run runID of the voter name, at sentAt on that voter's clock.
type proofRequest struct {
	name               string
	runID              uint64
	sentAt, receivedAt monotonic.Time
}

// probeEcho is a voter's reading readAt, which arrived in the answer to a probe at receivedAt.
type probeEcho struct{ readAt, receivedAt monotonic.Time }

// recordEcho keeps the echoes of the last pauseRevealTime, and the one before those.
func (p *peerClock) recordEcho(now, readAt monotonic.Time) {
	p.echoes = append(p.echoes, probeEcho{readAt: readAt, receivedAt: now})
	for len(p.echoes) > 1 && now.Sub(p.echoes[1].receivedAt) >= pauseRevealTime {
		p.echoes = slices.Delete(p.echoes, 0, 1)
	}
}

// getLatestLinkOpenTime returns the time on the voter's clock by which a link must have opened to give a proof, or 0 if none can.
func (p *peerClock) getLatestLinkOpenTime(now monotonic.Time) monotonic.Time {
	for _, echo := range slices.Backward(p.echoes) {
		if now.Sub(echo.receivedAt) >= pauseRevealTime {
			return echo.readAt
		}
	}
	return 0
}

// announceLeaves accompanies the answer to each clock probe.
func (c *Clock) announceLeaves(now monotonic.Time, to string) {
	if leaves, hasLeaves := c.Host.GetLeafLinks(); hasLeaves && HasRecentProof(now, leaves) {
		c.Host.SendToVoter(to, []byte{protocol.LeafAnnouncementMessage})
	}
}

// handleLeafAnnouncement ignores a voter whose proof would not be accepted.
func (c *Clock) handleLeafAnnouncement(now monotonic.Time, from string) {
	if peer := c.peers.byName[from]; peer != nil && peer.getLatestLinkOpenTime(now) != 0 {
		c.Proofs.announcedAt = now
	}
}

// RequestVoterProofs asks each other voter to ping its leaves.
func (c *Clock) RequestVoterProofs(now monotonic.Time) {
	request := codec.AppendUint(codec.AppendUint([]byte{protocol.ProofRequestMessage}, c.Host.GetGroup().RunID()), now)
	for _, name := range c.Host.Voters() {
		if name != c.Self {
			c.Host.SendToVoter(name, request)
		}
	}
}

func (c *Clock) handleProofRequest(now monotonic.Time, from string, reader *codec.Reader) error {
	request := proofRequest{name: from, runID: reader.Uint(), sentAt: readMonotonicTime(reader), receivedAt: now}
	leaves, hasLeaves := c.Host.GetLeafLinks()
	if err := reader.Finish(); err != nil || !hasLeaves {
		return err
	}
	proofs := &c.Proofs
	if len(proofs.pending) == maxPendingProofRequestCount {
		proofs.pending = slices.Delete(proofs.pending, 0, 1)
	}
	proofs.pending = append(proofs.pending, request)
	leaves.RequestLeafProof(now, LeafPingCount)
	return nil
}

// answerProofRequests needs no deadline, because it follows each acknowledgement.
func (c *Clock) answerProofRequests(now monotonic.Time) {
	proofs := &c.Proofs
	for len(proofs.pending) > 0 {
		request := proofs.pending[0]
		leaves, _ := c.Host.GetLeafLinks()
		if leaves.GetLeafProofTime() < request.receivedAt {
			return
		}
		proofs.pending = slices.Delete(proofs.pending, 0, 1)
		if openedAt := leaves.GetProvingLinkOpenTime(request.receivedAt); openedAt != monotonic.Never && now.Sub(request.receivedAt) < pauseRevealTime {
			reading := codec.AppendUint(codec.AppendUint([]byte{protocol.ProofAnswerMessage}, c.Host.GetGroup().RunID()), now)
			answer := codec.AppendUint(codec.AppendUint(codec.AppendUint(reading, request.runID), request.sentAt), openedAt)
			c.Host.SendToVoter(request.name, answer)
		}
	}
}

func (c *Clock) handleProofAnswer(now monotonic.Time, from string, reader *codec.Reader) error {
	reading := clockReading{name: from, runID: reader.Uint(), readAt: readMonotonicTime(reader)}
	requesterID, sentAt, openedAt := reader.Uint(), readMonotonicTime(reader), readMonotonicTime(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	c.observeReading(now, reading)
	if requesterID == c.Host.GetGroup().RunID() && openedAt < c.peers.byName[from].getLatestLinkOpenTime(now) {
		c.Proofs.ProvenAt = max(c.Proofs.ProvenAt, min(sentAt, now))
	}
	return nil
}

func readMonotonicTime(reader *codec.Reader) monotonic.Time {
	return monotonic.Time(reader.Bounded(math.MaxInt64))
}
