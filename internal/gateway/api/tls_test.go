package api_test

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/node/config"
)

func TestRequestsAndStreamsOverTLS(t *testing.T) {
	running, _ := startFleet(t)
	// Only a gateway with an address off loopback gets a TLS certificate. The test serves it on loopback.
	member, nodeDirectory := running.Members[0], t.TempDir()
	member.API, member.APIHosts = netip.MustParseAddrPort("192.0.2.1:7400"), []string{"127.0.0.1"}
	requireNoError(t, running.WriteNode(nodeDirectory, &member))
	node, err := config.Load(nodeDirectory)
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() {
		served <- api.ServeListener(ctx, listener, running.GetDaemon(member.Name), node, slog.New(slog.DiscardHandler))
	}()
	defer func() { cancel(); requireNoError(t, <-served) }()

	settings := client.Config{Addresses: []string{"https://" + listener.Addr().String()}, Token: running.AdminToken, RootCAs: x509.NewCertPool()}
	untrusting, err := client.New(settings)
	requireNoError(t, err)
	if _, err := untrusting.ListSites(ctx); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("error without the fleet's CA is %v, expected ErrUnreachable", err)
	}

	authority, err := os.ReadFile(filepath.Join(running.Directory, fleet.TLSAuthorityFileName))
	requireNoError(t, err)
	settings.RootCAs = x509.NewCertPool()
	settings.RootCAs.AppendCertsFromPEM(authority)
	trusting, err := client.New(settings)
	requireNoError(t, err)
	defer trusting.Close()
	status, err := trusting.Publish(ctx, client.Publication{Sender: "s00/a", To: "class=robot"})
	requireNoError(t, err)
	for status, err = range trusting.WatchStatus(ctx, status.ID, client.LevelDelivered) {
		requireNoError(t, err)
	}
	checkEqual(t, "outcome", status.Outcome, client.OutcomeComplete)
}
