// Package fleettest runs a one-gateway fleet on loopback, for tests of the device interfaces.
package fleettest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testlock"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
)

// Sender is the default sender of a message.
const Sender = "s00/test"

// Zone is the position of the device.
const Zone = "z01"

const (
	timeout      = 90 * time.Second
	pollInterval = 5 * time.Millisecond
)

// Fleet has a running gateway and the files of one device, which the test starts.
type Fleet struct {
	t         *testing.T
	directory string
	Gateway   *relaydaemon.Daemon
	// GatewayLog has the lines that Gateway has logged.
	GatewayLog *Output
	// DeviceConfig is the path of the device's node.yaml.
	DeviceConfig string
	// Context ends when the test has taken too long.
	Context context.Context
}

// Start creates the fleet and starts its gateway and its ledger. deviceClass is the YAML of
// the device's class, as a change to the defaults of a scanner.
func Start(t *testing.T, deviceClass string) *Fleet {
	t.Helper()
	return startFleet(t, "scanner", deviceClass)
}

// StartRobot is Start with a device of the built-in class robot.
func StartRobot(t *testing.T) *Fleet {
	t.Helper()
	return startFleet(t, "robot", "{}")
}

// StartRobotWith is StartRobot with a change to the class robot, such as "{zone_state: true}".
func StartRobotWith(t *testing.T, robotClass string) *Fleet {
	t.Helper()
	return startFleet(t, "robot", robotClass)
}

func startFleet(t *testing.T, className, deviceClass string) *Fleet {
	t.Helper()
	testtier.SkipUnlessLong(t)
	directory := t.TempDir()
	specPath := filepath.Join(directory, "fleet.yaml")
	text := fmt.Sprintf("classes: {%s: %s}\nsites: [{name: s00, gateways: [{name: gateway, address: %s}], zones: [%s], devices: [{name: device, class: %[1]s, zone: %[4]s}]}]",
		className, deviceClass, FindFreeAddress(t), Zone)
	RequireSuccess(t, os.WriteFile(specPath, []byte(text), 0o600))
	spec, err := fleet.LoadSpec(specPath)
	RequireSuccess(t, err)
	spec.PositionsNeverLapse = true
	_, err = fleet.Create(spec, directory, fleet.CreateOptions{})
	RequireSuccess(t, err)
	configuration, err := config.Load(fleet.GetConfigPath(directory, "gateway"))
	RequireSuccess(t, err)
	gatewayLog := &Output{}
	gateway, err := relaydaemon.Start(configuration, daemon.Options{Logger: slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), gatewayLog), nil))})
	RequireSuccess(t, err)
	t.Cleanup(func() { RequireSuccess(t, gateway.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	started := &Fleet{t: t, Gateway: gateway, GatewayLog: gatewayLog, DeviceConfig: fleet.GetConfigPath(directory, "device"), Context: ctx, directory: directory}
	started.sendRequest(&protocol.Request{Operation: &protocol.BeginHistory{Request: charter.Request{Kind: charter.Start}}})
	return started
}

// FindFreeAddress returns a loopback address that is reserved for the test.
func FindFreeAddress(t *testing.T) string {
	t.Helper()
	return testlock.ReserveAddress(t)
}

// NewLogger returns a logger to the test's output.
func NewLogger(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// RequireSuccess ends the test if err is not nil.
var RequireSuccess = testcheck.RequireNoError

// WaitUntil polls condition, and ends the test on timeout.
func (f *Fleet) WaitUntil(description string, condition func() bool) {
	f.t.Helper()
	for !condition() {
		if f.Context.Err() != nil {
			f.t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(pollInterval)
	}
}

func (f *Fleet) sendRequest(request *protocol.Request) (response *protocol.Response) {
	f.t.Helper()
	RequireSuccess(f.t, f.Gateway.Call(f.Context, "s00", request, func(first *protocol.Response) bool {
		response = first
		return false
	}))
	if response.Err != nil {
		f.t.Fatal(response.Err)
	}
	return response
}

// Publish sends payload to the device, and returns the ID once it is accepted. The caller may set further fields of publish.
func (f *Fleet) Publish(publish protocol.Publish, payload []byte) message.ID {
	f.t.Helper()
	publish.Sender, publish.To = cmp.Or(publish.Sender, Sender), cmp.Or(publish.To, "name=device")
	publish.Payload, publish.Size, publish.Digest = payload, uint32(len(payload)), message.ComputeDigest(payload)
	return f.sendRequest(&protocol.Request{Operation: &publish}).Status.ID
}

// GetPeer returns the device's state for a message.
func (f *Fleet) GetPeer(id message.ID) protocol.Peer {
	f.t.Helper()
	return f.sendRequest(&protocol.Request{Operation: &protocol.PeersQuery{ID: id}}).Peers.Peers[0]
}

// WaitUntilResolved returns the device's state for a message once it is not pending.
func (f *Fleet) WaitUntilResolved(id message.ID) protocol.Peer {
	f.t.Helper()
	f.WaitUntil(id.String()+" is resolved", func() bool { return f.GetPeer(id).State != protocol.PeerPending })
	return f.GetPeer(id)
}

// WaitUntilApplied returns once the device's application has committed a message.
func (f *Fleet) WaitUntilApplied(id message.ID) {
	f.t.Helper()
	f.WaitUntil(id.String()+" is applied", func() bool { return f.GetPeer(id).Applied })
}

// CloseZone closes Zone for holder, and returns the closure's ID.
func (f *Fleet) CloseZone(holder string, payload protocol.ZonePayload) (closureID string) {
	f.t.Helper()
	return f.sendRequest(&protocol.Request{Operation: &protocol.CloseZone{Zone: Zone, Holder: holder, Payload: payload}}).ClosureID
}

// ReleaseZone ends a closure of Zone.
func (f *Fleet) ReleaseZone(holder, closureID string, payload protocol.ZonePayload) {
	f.t.Helper()
	f.sendRequest(&protocol.Request{Operation: &protocol.ReleaseZone{Zone: Zone, Holder: holder, ClosureID: closureID, Payload: payload}})
}

// GetZoneClearance returns the clearance of Zone.
func (f *Fleet) GetZoneClearance(level protocol.Level) *protocol.Clearance {
	f.t.Helper()
	return f.sendRequest(&protocol.Request{Operation: &protocol.ClearanceQuery{Zone: Zone, Level: level}}).Clearance
}
