// Package mqttbridge forwards a node's inbox to an MQTT 5 broker on the same
// device. docs/integrate/mqtt.md specifies the topics and the guarantees.
package mqttbridge

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// CommitMode selects the event after which the node may delete an entry.
type CommitMode string

const (
	// CommitOnAck waits for the application's acknowledgement, and reports the message as applied.
	CommitOnAck CommitMode = "ack"
	// CommitOnBroker waits only for the broker, and never reports the message as applied.
	CommitOnBroker CommitMode = "broker"
)

// Config configures Run.
type Config struct {
	// SocketPath is the Unix socket of the node.
	SocketPath string
	// BrokerAddress is HOST:PORT on loopback.
	BrokerAddress      string
	Username, Password string
	// TopicTemplate gives the topic of a message, and PrefixTemplate the parent of the bridge's own topics.
	TopicTemplate, PrefixTemplate string
	CommitMode                    CommitMode
	// RetryInterval is the time between attempts to connect, and before the first repetition of an entry.
	RetryInterval time.Duration
	Logger        *slog.Logger
	// readClock is boottime.Now unless a test sets it.
	readClock func() monotonic.Time
}

// Defaults of Config.
const (
	DefaultTopicTemplate  = "kernwick/{node}/messages/{sender}/{subject}"
	DefaultPrefixTemplate = "kernwick/{node}"
)

// Validate returns an error that names the first invalid field by its command-line flag.
func (c *Config) Validate() error {
	host, _, err := net.SplitHostPort(c.BrokerAddress)
	address, _ := netip.ParseAddr(host)
	switch {
	case err != nil || !address.IsLoopback() && host != "localhost":
		return fmt.Errorf("--broker %q must be HOST:PORT on loopback, because the connection is not encrypted", c.BrokerAddress)
	case c.CommitMode != CommitOnAck && c.CommitMode != CommitOnBroker:
		return fmt.Errorf("--commit %q must be %s or %s", c.CommitMode, CommitOnAck, CommitOnBroker)
	case c.RetryInterval <= 0:
		return fmt.Errorf("--retry-interval %s must be positive", c.RetryInterval)
	}
	_, err = newTopics(c.TopicTemplate, c.PrefixTemplate, "NODE", "SITE")
	return err
}
