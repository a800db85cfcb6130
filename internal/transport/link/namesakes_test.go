package link

import (
	"testing"
	"time"
)

func TestDevicesOfTwoSitesWithOneNameKeepTheirLinksToOneGateway(t *testing.T) {
	n := newNetwork(t, 1)
	gateway := n.addNode("a-gateway", gatewayProfile)
	var robots []*node
	for _, site := range []string{"a", "b", "c"} {
		robot := n.addNode("spare", robotProfile)
		robot.credentials = createCredentials(n.random, "spare", site, robotProfile.role)
		robot.restart()
		robot.dial(gateway)
		robots = append(robots, robot)
	}
	n.runFor(10 * time.Second)
	for _, robot := range robots {
		checkEqual(t, "links that were opened in site "+robot.credentials.Certificate.Site, robot.endpoint.Counters().OpenedLinks, 1)
	}
	checkEqual(t, "peers of the gateway", len(gateway.endpoint.ListPeerCertificates()), len(robots))
}
