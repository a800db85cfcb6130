package relay_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/relay"
)

func TestRelayConfigurationNeedsTheRole(t *testing.T) {
	fleet := fleettest.Start(t, "{}")
	fleettest.RequireSuccess(t, fleet.Gateway.Close())
	gatewayConfigPath := filepath.Join(filepath.Dir(fleet.Gateway.Config().DataDirectory), config.FileName)
	_, err := kernwick.Open(gatewayConfigPath)
	if !errors.Is(err, kernwick.ErrNoRelayRole) || !strings.Contains(err.Error(), "relay.WithRole()") {
		t.Fatalf("Open without the role = %v, expected an error that names the option", err)
	}
	// The leaf becomes ready only through the embedded gateway.
	for _, path := range []string{gatewayConfigPath, fleet.DeviceConfig} {
		node, err := kernwick.Open(path, relay.WithRole(), kernwick.WithLogger(fleettest.NewLogger(t)))
		fleettest.RequireSuccess(t, err)
		t.Cleanup(func() { fleettest.RequireSuccess(t, node.Close()) })
		fleettest.RequireSuccess(t, node.WaitUntilReady(fleet.Context))
	}
}
