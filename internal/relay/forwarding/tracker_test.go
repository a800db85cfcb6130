package forwarding

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const payloadBytes = 4 << 20

// gateway is the other end of a link. source is its last referral.
type gateway struct {
	certificate identity.Certificate
	isSilent    bool
	source      string
	storedBytes uint32
}

func (g *gateway) Peer() *identity.Certificate { return &g.certificate }
func (g *gateway) IsResponsive() bool          { return !g.isSilent }
func (g *gateway) BaseRTT() time.Duration      { return 40 * time.Millisecond }

func (g *gateway) Send(_ link.Class, parts ...[]byte) {
	_ = wire.Handle(parts[0], wire.ReadReferral, func(referral wire.Referral) error {
		g.source = referral.Gateway
		return nil
	})
}

func (g *gateway) getProgress() wire.PullProgress {
	return wire.PullProgress{StoredBytes: g.storedBytes, WANBytes: uint64(g.storedBytes)}
}

// addGateways makes count gateways, of siteCount sites in turn, pull one payload.
func addGateways(tracker *Tracker, count, siteCount int, size uint32) (gateways []*gateway) {
	for index := range count {
		added := &gateway{certificate: identity.Certificate{Name: fmt.Sprint("g", index), Site: fmt.Sprint("s", index%siteCount)}}
		tracker.HandlePull(1, added, message.Digest{}, size, 0)
		gateways = append(gateways, added)
	}
	return gateways
}

func listSources(gateways []*gateway) (sources []string) {
	for _, existing := range gateways {
		sources = append(sources, existing.source)
	}
	return sources
}

func TestGatewaysFormABinaryTreeInTheOrderOfTheirPulls(t *testing.T) {
	var tracker Tracker
	gateways := addGateways(&tracker, 7, 7, payloadBytes)
	tracker.HandlePull(1, gateways[2], message.Digest{}, payloadBytes, 0)
	if actual, expected := listSources(gateways), []string{"", "", "g0", "g0", "g1", "g1", "g2"}; !slices.Equal(actual, expected) {
		t.Errorf("the sources are %q, expected %q", actual, expected)
	}
}

func TestOriginSendsMoreCopiesOfASmallPayload(t *testing.T) {
	gateways := addGateways(&Tracker{}, 5, 5, directBytes/4)
	if actual, expected := listSources(gateways), []string{"", "", "", "", "g0"}; !slices.Equal(actual, expected) {
		t.Errorf("the sources are %q, expected %q", actual, expected)
	}
}

func TestOriginTriesFurtherSitesIfItsFirstTwoAreSlow(t *testing.T) {
	var tracker Tracker
	gateways := addGateways(&tracker, 7, 7, payloadBytes)
	for now := monotonic.Time(1); now.Sub(1) <= time.Second; now = now.Add(ReportInterval) {
		for _, existing := range gateways {
			existing.storedBytes += 20_000
			tracker.HandleProgress(now, existing, existing.getProgress(), payloadBytes)
		}
		tracker.Tick(now)
	}
	if actual := len(tracker.trees[0].root.children); actual != maxProbeChildCount {
		t.Errorf("the origin serves %d gateways, expected %d", actual, maxProbeChildCount)
	}
}

func TestRandomReportsLeaveNoCycleAndAnIdleTreeEnds(t *testing.T) {
	for seed := range uint64(200) {
		var tracker Tracker
		random, now := rand.New(rand.NewPCG(seed, 0)), monotonic.Time(1)
		gateways := addGateways(&tracker, 20, 15, payloadBytes)
		for range 60 {
			now = now.Add(ReportInterval)
			for index, existing := range gateways {
				if existing.isSilent = existing.isSilent != (random.IntN(30) == 0); existing.isSilent {
					continue
				}
				existing.storedBytes = min(existing.storedBytes+uint32(random.IntN(1+index*20_000)), payloadBytes)
				progress := existing.getProgress()
				if random.IntN(20) == 0 {
					progress.LostGateway = existing.source
				}
				tracker.HandleProgress(now, existing, progress, payloadBytes)
			}
			tracker.Tick(now)
			checkTree(t, tracker.trees[0])
		}
		if tracker.Tick(now.Add(2 * treeTimeout)); len(tracker.trees)+len(tracker.byDigest) != 0 {
			t.Fatalf("seed %d: an idle tree remains", seed)
		}
	}
}

// checkTree requires that each incomplete member has a path to a complete copy, and knows its parent.
func checkTree(t *testing.T, checked *tree) {
	t.Helper()
	for _, existing := range checked.members {
		name := existing.link.Peer().Name
		for ancestor, depth := existing, 0; !ancestor.isComplete; ancestor, depth = ancestor.parent, depth+1 {
			if depth > len(checked.members) || ancestor.parent != &checked.root && !slices.Contains(checked.members, ancestor.parent) {
				t.Fatalf("%s has no path to a complete copy", name)
			}
		}
		if parent := existing.parent; parent != nil && parent != &checked.root && existing.link.(*gateway).source != parent.link.Peer().Name {
			t.Fatalf("%s was not referred to its parent %s", name, parent.link.Peer().Name)
		}
	}
}
