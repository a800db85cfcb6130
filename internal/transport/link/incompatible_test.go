package link

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestRelaysWithDifferentProtocolsLinkOnlyAfterAnUpgrade(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, scanner := n.addNode("a-gateway", gatewayProfile), n.addNode("a-scanner", scannerProfile)
	var log bytes.Buffer
	gateway.endpoint.logger = slog.New(slog.NewTextHandler(&log, nil))
	scanner.endpoint.local.Protocol = wire.RelayProtocol + 1
	scanner.dial(gateway)
	n.runFor(2 * incompatibilityLifetime)
	checkEqual(t, "link", gateway.findLink(scanner), nil)
	checkEqual(t, "log lines", strings.Count(log.String(), "a-scanner has relay protocol version"), 1)
	for _, each := range []*node{gateway, scanner} {
		checkEqual(t, "incompatible peers of "+each.name, len(each.endpoint.ListIncompatiblePeers(n.now)), 1)
	}

	scanner.restart()
	n.connect(scanner, gateway)
	checkEqual(t, "incompatible peers after the upgrade", len(gateway.endpoint.ListIncompatiblePeers(n.now)), 0)
}

func TestStoppedIncompatibleRelayIsForgotten(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, scanner := n.addNode("a-gateway", gatewayProfile), n.addNode("a-scanner", scannerProfile)
	scanner.endpoint.local.Protocol = wire.UnversionedProtocol
	scanner.dial(gateway)
	n.runFor(time.Second)
	checkEqual(t, "incompatible peers", len(gateway.endpoint.ListIncompatiblePeers(n.now)), 1)
	scanner.restart()
	n.runFor(incompatibilityLifetime + time.Second)
	checkEqual(t, "incompatible peers after the stop", len(gateway.endpoint.ListIncompatiblePeers(n.now)), 0)
}

func TestLeafLinksToARelayOfAnyProtocol(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, robot := n.addNode("a-gateway", gatewayProfile), n.addNode("a-robot", robotProfile)
	gateway.endpoint.local.Protocol = wire.RelayProtocol + 1
	n.connect(robot, gateway)
	checkEqual(t, "incompatible peers", len(gateway.endpoint.ListIncompatiblePeers(n.now)), 0)
}
