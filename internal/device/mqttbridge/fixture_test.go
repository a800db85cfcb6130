package mqttbridge

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/model/message"
)

// fixture is a gateway, and a device with its node and Mosquitto.
type fixture struct {
	*fleettest.Fleet
	t                    *testing.T
	config               Config
	node                 local.Node
	stopNode, killBroker func()
	// stopBridge stops the bridge that was started last.
	stopBridge func()
	// bridgeUsername and proxyAddress replace config.Username and config.BrokerAddress for the bridge only.
	bridgeUsername, proxyAddress string
}

func newConfig(socketPath, brokerAddress string, mode CommitMode) Config {
	return Config{
		SocketPath: socketPath, BrokerAddress: brokerAddress, CommitMode: mode, RetryInterval: 100 * time.Millisecond,
		TopicTemplate: DefaultTopicTemplate, PrefixTemplate: DefaultPrefixTemplate,
	}
}

func startFixture(t *testing.T, mode CommitMode) *fixture {
	t.Parallel()
	return startDevice(t, fleettest.Start(t, "{}"), mode)
}

func startDevice(t *testing.T, fleet *fleettest.Fleet, mode CommitMode) *fixture {
	f := &fixture{Fleet: fleet, t: t}
	f.config = newConfig(filepath.Join(t.TempDir(), "socket"), fleettest.FindFreeAddress(t), mode)
	f.config.Logger = fleettest.NewLogger(t)
	f.startNode()
	f.startBroker("allow_anonymous true")
	return f
}

func (f *fixture) startNode(options ...kernwick.Option) {
	node, err := local.OpenNode(f.DeviceConfig, append(options, kernwick.WithLogger(f.config.Logger))...)
	fleettest.RequireSuccess(f.t, err)
	listener, err := local.Listen(f.config.SocketPath)
	fleettest.RequireSuccess(f.t, err)
	f.node, f.stopNode = node, f.RunInBackground(func(ctx context.Context) error {
		defer node.Close()
		return local.NewServer(node, local.NewDecoders(ctx)).Serve(ctx, listener)
	})
}

func (f *fixture) startBroker(settings string) {
	host, port, _ := strings.Cut(f.config.BrokerAddress, ":")
	account, err := user.Current()
	fleettest.RequireSuccess(f.t, err)
	path := filepath.Join(f.t.TempDir(), "mosquitto.conf")
	text := fmt.Appendf(nil, "listener %s %s\nuser %s\nset_tcp_nodelay true\n%s\n", port, host, account.Username, settings)
	fleettest.RequireSuccess(f.t, os.WriteFile(path, text, 0o600))
	_, f.killBroker = f.StartProcess(testtier.RequireProgram(f.t, "mosquitto"), "-c", path)
	f.WaitUntil("Mosquitto listens", func() bool {
		connection, err := net.Dial("tcp", f.config.BrokerAddress)
		return err == nil && connection.Close() == nil
	})
}

func (f *fixture) startBridge() (stop func()) {
	config := f.config
	config.Username, config.BrokerAddress = cmp.Or(f.bridgeUsername, config.Username), cmp.Or(f.proxyAddress, config.BrokerAddress)
	f.stopBridge = f.RunInBackground(func(ctx context.Context) error { return Run(ctx, config) })
	return f.stopBridge
}

// consumer is the robot's application.
type consumer struct {
	*fixture
	client                       *paho.Client
	entries                      chan *paho.Publish
	latestStatus, retainedStatus atomic.Pointer[status]
	latestZones                  atomic.Pointer[zonesNotice]
}

func (f *fixture) connectConsumer(filter string) *consumer {
	connection, err := net.Dial("tcp", f.config.BrokerAddress)
	fleettest.RequireSuccess(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	c := &consumer{fixture: f, entries: make(chan *paho.Publish, 4096)}
	c.client = paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connection)})
	c.client.AddOnPublishReceived(func(delivery paho.PublishReceived) (bool, error) {
		if delivery.Packet.Topic == "kernwick/device/zones" {
			var latest zonesNotice
			err := json.Unmarshal(delivery.Packet.Payload, &latest)
			c.latestZones.Store(&latest)
			return true, err
		}
		if delivery.Packet.Topic != "kernwick/device/status" {
			c.entries <- delivery.Packet
			return true, nil
		}
		var latest status
		err := json.Unmarshal(delivery.Packet.Payload, &latest)
		if delivery.Packet.Retain {
			c.retainedStatus.Store(&latest)
		}
		c.latestStatus.Store(&latest)
		return true, err
	})
	_, err = c.client.Connect(f.Context, &paho.Connect{
		CleanStart: true, Username: f.config.Username, UsernameFlag: f.config.Username != "",
		Password: []byte(f.config.Password), PasswordFlag: f.config.Password != "",
	})
	fleettest.RequireSuccess(f.t, err)
	_, err = c.client.Subscribe(f.Context, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: filter, QoS: 1, NoLocal: true}}})
	fleettest.RequireSuccess(f.t, err)
	return c
}

// receiveEntry requires that the next entry is expected. It skips repetitions of earlier ones.
func (c *consumer) receiveEntry(expected message.ID) *paho.Publish {
	c.t.Helper()
	for {
		select {
		case received := <-c.entries:
			id, err := message.ParseID(received.Properties.User.Get("id"))
			if err != nil || id.Serial.After(expected.Serial) {
				c.t.Fatalf("received %s on %s before %s (%v)", id, received.Topic, expected, err)
			}
			if id == expected {
				return received
			}
		case <-c.Context.Done():
			c.t.Fatalf("timeout while waiting for %s", expected)
		}
	}
}

func (c *consumer) sendAck(payload string) {
	_, err := c.client.Publish(c.Context, &paho.Publish{Topic: "kernwick/device/ack", QoS: 1, Payload: []byte(payload)})
	fleettest.RequireSuccess(c.t, err)
}

func (c *consumer) waitForStatus(description string, matches func(*status) bool) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		latest := c.latestStatus.Load()
		return latest != nil && matches(latest)
	})
}

func isReady(current *status) bool { return current.Ready }

func isWill(current *status) bool {
	return !current.Ready && current.Problem == "the bridge is not connected"
}
