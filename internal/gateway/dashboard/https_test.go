package dashboard_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"log/slog"
	"net"
	"net/netip"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/node/config"
)

// serveHTTPS serves the API of the first gateway on loopback, with a certificate from the fleet's CA.
func serveHTTPS(t *testing.T, testFleet *apitest.Fleet) (url, publicKeyDigest string) {
	// Only a gateway whose API address is not on loopback gets a certificate.
	member, nodeDirectory := testFleet.Members[0], t.TempDir()
	member.API = netip.MustParseAddrPort("0.0.0.0:7400")
	requireSuccess(t, testFleet.WriteNode(nodeDirectory, &member))
	node, err := config.Load(nodeDirectory)
	requireSuccess(t, err)
	certificate, err := tls.LoadX509KeyPair(node.API.TLSCertificate, node.API.TLSKey)
	requireSuccess(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	gateway, served := testFleet.GetDaemon(member.Name), make(chan error)
	go func() {
		served <- api.ServeListener(ctx, listener, gateway, node, slog.New(slog.DiscardHandler))
	}()
	t.Cleanup(func() {
		cancel()
		requireSuccess(t, <-served)
	})
	digest := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	return "https://" + listener.Addr().String(), base64.StdEncoding.EncodeToString(digest[:])
}

func TestDashboardFollowsAZoneAndAMessageOverHTTPS(t *testing.T) {
	const robotName = "s00-robot-0001"
	running := apitest.StartZoneFleet(t)
	url, publicKeyDigest := serveHTTPS(t, running)
	b := startBrowser(t, chromedp.Flag("ignore-certificate-errors", false), chromedp.Flag("ignore-certificate-errors-spki-list", publicKeyDigest))
	b.openPage(url)
	b.signIn(running.AdminToken)
	b.waitForCount("#zone-states .open", 3)
	b.waitUntil(`isSecureContext && performance.getEntriesByType("navigation")[0].nextHopProtocol === "h2"`)

	running.StopNode(robotName)
	_, err := running.Client.CloseZone(t.Context(), client.Closure{Site: "s00", Zone: "z01", Holder: "door-1"})
	requireSuccess(t, err)
	status, err := running.Client.Publish(t.Context(), client.Publication{Sender: "s00/closures", Priority: "safety", Subject: "z01", To: "site=s00,class=robot"})
	requireSuccess(t, err)
	b.waitForText("#zone-states .not-clear", robotName)
	b.waitForText("#messages a", "pending")
	b.runActions(chromedp.Click("#messages a"))
	b.waitForText("#message-id", status.ID)
	b.waitForVerdict("not-clear")

	running.StartNode(robotName)
	b.waitForVerdict("clear")
	b.waitForText("#zone-states .clear", "door-1")

	running.StopNode("s00-gateway-0001")
	running.StopNode("s00-gateway-0002")
	b.waitForVerdict("unknown")
	b.waitForCount("#zone-states .unknown", 3)
}
