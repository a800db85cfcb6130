// Package apitest runs a small real fleet, with its HTTP API, inside a test process.
package apitest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testlock"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/operator"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
)

// Timeout bounds every wait of a test. It is generous, because no test asserts speed.
const Timeout = 30 * time.Second

// MaxPayloadBytes is the payload limit of the fleet.
const MaxPayloadBytes = 1 << 20

// AddressPlaceholder stands for a free loopback address in a fleet file.
const AddressPlaceholder = "ADDRESS"

// fleetFile has two sites. The robots s00-robot-0000 and -0001 are in z01, and -0002 is in z02.
const fleetFile = `
limits: {max_payload: 1MiB}
sites:
  - name: s00
    zones: [z01, z02, z03]
    gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]
    devices: [{class: robot, zone: z01, count: 2}, {class: robot, zone: z02}, {class: scanner}]
  - name: s01
    zones: [z01]
    gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]
    devices: [{class: robot, zone: z01}]
`

// Fleet is a running fleet. It stops at the end of the test.
type Fleet struct {
	*fleet.Fleet
	// Directory holds the authority and the nodes' directories.
	Directory string
	// URLs has the API addresses of the gateways of s00, then of s01.
	URLs []string
	// Client has the admin token.
	Client *client.Client

	test  testing.TB
	nodes map[string]*runningNode
}

type runningNode struct {
	daemon *relaydaemon.Daemon
	stop   func()
}

// StartFleet returns once every node is ready.
func StartFleet(test testing.TB) *Fleet {
	test.Helper()
	return StartFleetFrom(test, fleetFile)
}

// StartZoneFleet is StartFleet with robots that have zone_state.
func StartZoneFleet(test testing.TB) *Fleet {
	test.Helper()
	return StartFleetFrom(test, "classes: {robot: {zone_state: true}}"+fleetFile)
}

// StartFleetFrom is StartFleet for the text of another fleet file.
func StartFleetFrom(test testing.TB, text string) *Fleet {
	test.Helper()
	testtier.SkipUnlessLong(test)
	started := &Fleet{Directory: filepath.Join(test.TempDir(), "fleet"), test: test, nodes: map[string]*runningNode{}}
	spec, err := fleet.LoadSpec(WriteFleetFile(test, text))
	if err == nil {
		spec.PositionsNeverLapse = true
		started.Fleet, err = fleet.Create(spec, started.Directory, fleet.CreateOptions{})
	}
	if err != nil {
		test.Fatal(err)
	}
	for _, member := range started.Members {
		started.StartNode(member.Name)
		if member.API.IsValid() {
			started.URLs = append(started.URLs, "http://"+member.API.String())
		}
	}
	if started.Client, err = client.New(client.Config{Addresses: started.URLs, Token: started.AdminToken}); err != nil {
		test.Fatal(err)
	}
	test.Cleanup(started.Client.Close)
	ctx, cancel := context.WithTimeout(test.Context(), Timeout)
	defer cancel()
	if err := operator.StartFleet(ctx, started.Client, started.Directory); err != nil {
		test.Fatal(err)
	}
	for _, member := range started.Members {
		started.WaitUntilReady(member.Name)
	}
	return started
}

// WriteFleetFile writes text, with a free address for each AddressPlaceholder, and returns the path.
func WriteFleetFile(test testing.TB, text string) string {
	test.Helper()
	for strings.Contains(text, AddressPlaceholder) {
		text = strings.Replace(text, AddressPlaceholder, fmt.Sprintf("%q", testlock.ReserveAddress(test)), 1)
	}
	path := filepath.Join(test.TempDir(), "fleet.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		test.Fatal(err)
	}
	return path
}

// StartNode starts the named node from its directory, and its API if it has one.
func (f *Fleet) StartNode(name string) {
	f.test.Helper()
	node, err := config.Load(fleet.GetConfigPath(f.Directory, name))
	if err != nil {
		f.test.Fatal(err)
	}
	logger := slog.New(slog.NewTextHandler(f.test.Output(), &slog.HandlerOptions{Level: slog.LevelError})).With("node", name)
	running, err := relaydaemon.Start(node, daemon.Options{Logger: logger})
	if err != nil {
		f.test.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	stop := sync.OnceFunc(func() {
		cancel()
		serving.Wait()
		_ = running.Close()
	})
	f.nodes[name] = &runningNode{daemon: running, stop: stop}
	f.test.Cleanup(stop)
	if !node.API.Listen.IsValid() {
		return
	}
	listener, err := net.Listen("tcp", node.API.Listen.String())
	if err != nil {
		f.test.Fatal(err)
	}
	serving.Go(func() {
		if err := api.ServeListener(ctx, listener, running, node, logger, f.checkAgainstSpecification); err != nil {
			f.test.Errorf("API of %s: %v", name, err)
		}
	})
}

// checkAgainstSpecification fails the test for each exchange with gateway that its openapi.json does not describe.
func (f *Fleet) checkAgainstSpecification(gateway http.Handler) http.Handler {
	specification, err := LoadSpecification(gateway)
	if err != nil {
		f.test.Error(err)
		return gateway
	}
	return specification.CheckExchanges(gateway, func(err error) { f.test.Error(err) })
}

// StopNode stops the named node.
func (f *Fleet) StopNode(name string) { f.nodes[name].stop() }

// GetDaemon returns the named node.
func (f *Fleet) GetDaemon(name string) *relaydaemon.Daemon { return f.nodes[name].daemon }

// WaitUntilReady waits for the named node.
func (f *Fleet) WaitUntilReady(name string) {
	f.test.Helper()
	WaitUntil(f.test, name+" is ready", func() bool { return f.GetDaemon(name).GetHealth().Ready })
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func WaitUntil(test testing.TB, description string, condition func() bool) {
	test.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			test.Fatalf("timeout of %s waiting until %s", Timeout, description)
		}
	}
}
