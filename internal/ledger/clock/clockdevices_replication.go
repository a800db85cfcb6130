package clock

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Voters that resume at different times elect another leader, which needs samples from before the pause to notice it.
// The leader therefore sends its anchors with the answer to each clock probe.

// maxSharedAnchorCount and minRobotCount bound the message. It has the lowest member indexes, which every relay samples.
const maxSharedAnchorCount = 8

// deviceAnchors is the body of DeviceAnchorsMessage.
type deviceAnchors struct {
	_        struct{} `cbor:",toarray"`
	Timeline uint64
	Anchors  []deviceAnchor
}

// deviceAnchor is the anchor and the reached time of a deviceClock.
type deviceAnchor struct {
	_              struct{} `cbor:",toarray"`
	Sample         protocol.ClockSample
	Since, Reached ledgertime.Upper
	// Precise has the anchors of the preciseClock, if that measures short pauses.
	Precise []sharedToken
}

// sharedToken is a datedToken.
type sharedToken struct {
	_     struct{} `cbor:",toarray"`
	Token uint64
	Since ledgertime.Upper
}

func (c *Clock) sendDeviceAnchors(now monotonic.Time, to string) {
	if !c.Host.IsLeading() {
		return
	}
	witnesses := slices.DeleteFunc(slices.Collect(maps.Keys(c.devices.byMember)), func(member memberset.Index) bool {
		return !c.devices.byMember[member].isWitness(now)
	})
	var anchors []deviceAnchor
	for _, member := range c.selectLowestMembers(witnesses, maxSharedAnchorCount) {
		device := c.devices.byMember[member]
		sample := protocol.ClockSample{Member: member, Incarnation: device.incarnation, Token: device.anchor.token}
		anchor := deviceAnchor{Sample: sample, Since: device.anchor.since, Reached: device.reached}
		if device.precise.agreeingCount == minConsistentSampleCount {
			for _, dated := range device.precise.anchors {
				anchor.Precise = append(anchor.Precise, sharedToken{Token: dated.token, Since: dated.since})
			}
		}
		anchors = append(anchors, anchor)
	}
	if len(anchors) == 0 {
		return
	}
	body := protocol.EncodeCBOR(&deviceAnchors{Timeline: c.devices.timeline, Anchors: anchors})
	c.Host.SendToVoter(to, append([]byte{protocol.DeviceAnchorsMessage}, body...))
}

func (c *Clock) handleDeviceAnchors(now monotonic.Time, from string, body []byte) error {
	shared, err := protocol.DecodeCBOR[deviceAnchors](body)
	if leader, _ := c.Host.GetGroup().Leader(); err != nil || from != leader || shared.Timeline != c.Host.GetTimeline() {
		return err
	}
	c.devices = deviceClocks{timeline: shared.Timeline, byMember: map[memberset.Index]*deviceClock{}}
	for _, anchor := range shared.Anchors {
		token := datedToken{token: anchor.Sample.Token, since: anchor.Since}
		c.devices.byMember[anchor.Sample.Member] = &deviceClock{
			incarnation: anchor.Sample.Incarnation, latest: token, anchor: token, isRobot: c.Host.IsRobot(anchor.Sample.Member),
			consistentCount: minConsistentSampleCount, reached: anchor.Reached, sampledAt: now,
		}
		precise := &c.devices.byMember[anchor.Sample.Member].precise
		for _, dated := range anchor.Precise {
			precise.anchors, precise.agreeingCount = append(precise.anchors, datedToken{token: dated.Token, since: dated.Since}), minConsistentSampleCount
		}
	}
	return nil
}
