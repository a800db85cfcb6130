package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// quotaFixture flushes a gateway by hand, and delivers none of its datagrams.
type quotaFixture struct {
	*network
	endpoint  *Endpoint
	leafLinks []*Link
}

func newQuotaFixture(t *testing.T) *quotaFixture {
	n := newNetwork(t, 1)
	gateway := n.addNode("a-gateway", gatewayProfile)
	f := &quotaFixture{network: n, endpoint: gateway.endpoint}
	for index := range 10 {
		f.leafLinks = append(f.leafLinks, gateway.findLink(attachLeaf(n, fmt.Sprint("a", index), robotProfile, gateway)))
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	return f
}

func (f *quotaFixture) sendToAll(class Class) {
	for _, l := range f.leafLinks {
		l.Send(class, []byte("message"))
	}
}

// flushWithQuota returns the number of links that still have unsent data of class.
func (f *quotaFixture) flushWithQuota(quota LeafQuota, class Class) (waitingCount int) {
	f.endpoint.SetLeafQuota(quota)
	f.endpoint.Flush(f.now)
	for _, l := range f.leafLinks {
		if l.QueuedBytes(class) > 0 {
			waitingCount++
		}
	}
	return waitingCount
}

func TestLeafQuotaPostponesNormalDataButNotSafetyData(t *testing.T) {
	f := newQuotaFixture(t)
	f.sendToAll(Normal)
	f.sendToAll(Safety)
	checkEqual(t, "links with unsent safety data", f.flushWithQuota(LeafQuota{UrgentCount: 100}, Safety), 0)
	checkEqual(t, "links with unsent normal data", f.flushWithQuota(LeafQuota{OrdinaryCount: 4}, Normal), 6)
	checkEqual(t, "deadline", f.endpoint.deadline, f.now)
	checkEqual(t, "saturation time", f.endpoint.GetSaturationTime(f.now.Add(time.Second)), time.Second)
	checkEqual(t, "links with unsent normal data at the end", f.flushWithQuota(LeafQuota{OrdinaryCount: 10}, Normal), 0)
	checkEqual(t, "saturation time at the end", f.endpoint.GetSaturationTime(f.now.Add(time.Second)), 0)
}

func TestPostponedBulkDataIsNoSaturation(t *testing.T) {
	f := newQuotaFixture(t)
	f.sendToAll(Bulk)
	checkEqual(t, "links with unsent bulk data", f.flushWithQuota(LeafQuota{OrdinaryCount: 4}, Bulk), 6)
	checkEqual(t, "saturation time", f.endpoint.GetSaturationTime(f.now.Add(time.Second)), 0)
}

func TestLeafQuotaLimitsPromotedData(t *testing.T) {
	f := newQuotaFixture(t)
	f.sendToAll(Promoted)
	checkEqual(t, "links with unsent promoted data", f.flushWithQuota(LeafQuota{UrgentCount: 4, OrdinaryCount: 10}, Promoted), 6)
	checkEqual(t, "deadline", f.endpoint.deadline, f.now)
}

func TestLeafQuotaLimitsOnlyTheHandshakesOfLeaves(t *testing.T) {
	n := newNetwork(t, 1)
	gateway := n.addNode("a-gateway", gatewayProfile)
	gateway.endpoint.SetLeafQuota(LeafQuota{HandshakeCount: 2})
	for index := range 5 {
		n.addNode(fmt.Sprint("a", index), robotProfile).dial(gateway)
	}
	n.addNode("a-other", gatewayProfile).dial(gateway)
	n.runFor(time.Second)
	checkEqual(t, "links to leaves", len(gateway.endpoint.listLeafLinks()), 2)
	checkEqual(t, "links to gateways", len(gateway.endpoint.gateways), 1)
}

func TestPauseOfTheProcessIsNoSaturation(t *testing.T) {
	f := newQuotaFixture(t)
	f.sendToAll(Normal)
	for _, step := range []time.Duration{0, 30 * time.Millisecond, 600 * time.Millisecond} {
		f.now = f.now.Add(step)
		f.flushWithQuota(LeafQuota{}, Normal)
	}
	checkEqual(t, "saturation time", f.endpoint.GetSaturationTime(f.now), 30*time.Millisecond+maxSaturationStep)
}

func TestBacklogAlternatesWithTheNormalDataOfOtherLeaves(t *testing.T) {
	for name, test := range map[string]struct {
		carriesBacklog       bool
		expectedWaitingCount int
	}{"backlog": {true, 0}, "patch": {false, 1}} {
		f := newQuotaFixture(t)
		for _, l := range f.leafLinks[1:] {
			l.Send(Normal, []byte("message"))
		}
		f.leafLinks[0].Send(Bulk, []byte("message"))
		f.leafLinks[0].delayWindow.CarriesBacklog = test.carriesBacklog
		f.flushWithQuota(LeafQuota{}, Bulk)
		checkEqual(t, "links with an unsent "+name, f.flushWithQuota(LeafQuota{OrdinaryCount: 2}, Bulk), test.expectedWaitingCount)
	}
}
