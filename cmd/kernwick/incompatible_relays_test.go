package main

import (
	"crypto/rand"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

func TestSitesNamesAGatewayWithAnotherRelayProtocol(t *testing.T) {
	const name, advice = "s00-gateway-0002", "s00-gateway-0002 has relay protocol version 0"
	o := startOperator(t)
	o.StopNode(name)
	node := o.loadNode(name)
	released := handshake.Local{
		Credentials: &node.Credentials, Capabilities: &node.Capabilities, Random: rand.Reader, WallTime: time.Now,
		Protocol: wire.UnversionedProtocol,
	}
	attempt, err := released.Initiate(1)
	o.requireNoError(err)
	connection, err := net.Dial("udp", o.loadNode("s00-gateway-0000").Listen.String())
	o.requireNoError(err)
	defer connection.Close()
	listSites := func() string { return o.runCommand("sites --api "+o.URLs[0], 0) }
	apitest.WaitUntil(t, "the site has a quorum without "+name, func() bool {
		_, err := o.Client.GetSettings(t.Context(), "s00")
		return err == nil
	})
	apitest.WaitUntil(t, "sites names "+name, func() bool {
		_, err := connection.Write(attempt.Datagram)
		o.requireNoError(err)
		return strings.Contains(listSites(), advice)
	})
	o.StartNode(name)
	apitest.WaitUntil(t, "the upgraded gateway is no longer named", func() bool { return !strings.Contains(listSites(), advice) })
}
