package link

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestLeafInAnOutageAsksItsRelaysInTurn(t *testing.T) {
	const relayCount = 7
	n := newNetwork(t, 1)
	robot := n.addNode("a-robot", robotProfile)
	for index := range relayCount {
		robot.dial(n.addNode(fmt.Sprint("a-gateway", index), gatewayProfile))
	}
	n.isDropped = func(*node, *node, []byte) bool { return true }
	n.runFor(2 * outageDuration)
	robot.loss = 0
	askedAt, longestGap := map[*node]monotonic.Time{}, time.Duration(0)
	n.isDropped = func(_, to *node, _ []byte) bool {
		longestGap, askedAt[to] = max(longestGap, n.now.Sub(cmp.Or(askedAt[to], n.now))), n.now
		return true
	}
	n.runFor(time.Minute)
	checkEqual(t, "relays that were asked", len(askedAt), relayCount)
	checkAtMost(t, "time between two requests to one relay", longestGap, 2*relayCount*leafOutageRequestInterval)
}
