package link

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

func TestForgedReplyDoesNotSpoilADial(t *testing.T) {
	for name, hasLowOrderKey := range map[string]bool{"low-order key": true, "invalid certificate": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			dialer, listener := n.addNode("a1", gatewayProfile), n.addNode("a2", gatewayProfile)
			forger := handshake.Local{
				Credentials:  createCredentials(n.random, listener.name, "a", listener.role),
				Capabilities: &listener.capabilities, Random: rand.NewChaCha8(drawSeed(n.random)),
			}
			forger.Credentials.Certificate.NotAfter++ // The signature no longer matches.
			n.isDropped = func(from, _ *node, data []byte) bool {
				if from != dialer || data[0] != handshake.TypeRequest {
					return false
				}
				request, err := forger.ReadRequest(bytes.Clone(data))
				if err != nil {
					t.Fatal(err)
				}
				reply, _, err := request.Accept(1, credit.Grant{})
				if err != nil {
					t.Fatal(err)
				}
				if hasLowOrderKey {
					clear(reply[5:][:32])
				}
				dialer.socket = append(dialer.socket, queuedDatagram{Datagram: datagram.Datagram{Address: listener.address, Data: reply}})
				return false
			}
			dialer.dial(listener)
			n.waitUntil(time.Second, "the link is up", func() bool { return dialer.findLink(listener) != nil })
		})
	}
}
