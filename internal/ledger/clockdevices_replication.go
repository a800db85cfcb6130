package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Voters that resume at different times elect another leader, which needs samples from before the pause to notice it.
// The leader therefore sends its anchors with the answer to each clock probe.

// maxSharedAnchorCount bounds the message. It has the lowest member indexes, which every relay samples.
const maxSharedAnchorCount = 8

// deviceAnchors is the body of deviceAnchorsMessage.
type deviceAnchors struct {
	_        struct{} `cbor:",toarray"`
	Timeline uint64
	Anchors  []deviceAnchor
}

// deviceAnchor is the anchor and the reached time of a deviceClock.
type deviceAnchor struct {
	_              struct{} `cbor:",toarray"`
	Sample         ClockSample
	Since, Reached upperTime
}

func (c *clock) sendDeviceAnchors(now monotonic.Time, to string) {
	if !c.host.isLeading() {
		return
	}
	var anchors []deviceAnchor
	for member, device := range c.devices.byMember {
		if device.isWitness(now) {
			sample := ClockSample{Member: member, Incarnation: device.incarnation, Token: device.anchor.token}
			anchors = append(anchors, deviceAnchor{Sample: sample, Since: device.anchor.since, Reached: device.reached})
		}
	}
	if len(anchors) == 0 {
		return
	}
	slices.SortFunc(anchors, func(a, b deviceAnchor) int { return cmp.Compare(a.Sample.Member, b.Sample.Member) })
	body := encodeCBOR(&deviceAnchors{Timeline: c.devices.timeline, Anchors: anchors[:min(len(anchors), maxSharedAnchorCount)]})
	c.host.sendToVoter(to, append([]byte{deviceAnchorsMessage}, body...))
}

func (c *clock) handleDeviceAnchors(now monotonic.Time, from string, body []byte) error {
	shared, err := decodeCBOR[deviceAnchors](body)
	if leader, _ := c.host.getGroup().Leader(); err != nil || from != leader || shared.Timeline != c.host.getTimeline() {
		return err
	}
	c.devices = deviceClocks{timeline: shared.Timeline, byMember: map[memberset.Index]*deviceClock{}}
	for _, anchor := range shared.Anchors {
		token := datedToken{token: anchor.Sample.Token, since: anchor.Since}
		c.devices.byMember[anchor.Sample.Member] = &deviceClock{
			incarnation: anchor.Sample.Incarnation, latest: token, anchor: token,
			consistentCount: minConsistentSampleCount, reached: anchor.Reached, sampledAt: now,
		}
	}
	return nil
}
