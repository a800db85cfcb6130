// Package broker puts NATS JetStream and Mosquitto behind one interface, with their tuned settings.
package broker

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// Kind names a broker.
type Kind string

// The brokers.
const (
	NATS      Kind = "nats"
	Mosquitto Kind = "mosquitto"
)

const connectTimeout = 30 * time.Second

// Dial opens a connection with TCP_NODELAY and without keepalive probes.
func Dial(address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	return dialer.Dial("tcp4", address)
}

// Client describes one client of a broker.
type Client struct {
	// Name is unique at the broker.
	Name string
	Dial func() (net.Conn, error)
	// HandleLoss is called if the connection breaks.
	HandleLoss func(error)
}

// Topics is what a publisher sends to and receives from.
type Topics struct {
	Messages []string
	// Receipts has no persistence.
	Receipts string
}

// Server is what a broker's configuration file depends on.
type Server struct {
	Address   netip.AddrPort
	Directory string
	// MaxInflightMessages limits a client's unacknowledged messages, for a broker without a limit by subscription.
	MaxInflightMessages int
}

// Delivery is one message from the broker.
type Delivery struct {
	Payload []byte
	// IsDurable is that of the subscription. Only a durable delivery is acknowledged.
	IsDurable bool

	// replySubject identifies the delivery to NATS, and packetID to Mosquitto.
	replySubject string
	packetID     uint16
}

// Subscription is a device's subscription to one topic.
type Subscription struct {
	Topic string
	// IsDurable selects at-least-once delivery, and otherwise it is at most once.
	IsDurable bool
	// MaxInflightMessages limits the unacknowledged messages, for a broker with a limit by subscription.
	MaxInflightMessages int
	// Handle is called in order, and must not block.
	Handle func(Delivery)
}

// Device is a device's connection. It lasts until its process ends.
type Device interface {
	Subscribe(ctx context.Context, subscription Subscription) error
	// AcknowledgeDeliveries takes consecutive deliveries of one subscription, at least one.
	AcknowledgeDeliveries(deliveries []Delivery) error
	SendReceipts(topic string, receipts []byte) error
}

// Publisher is the sender's connection.
type Publisher interface {
	// Publish does not wait for the broker. A message that the broker rejects is never confirmed.
	Publish(topic string, payload []byte) error
	Close()
}

// Driver configures and connects to one kind of broker.
type Driver interface {
	// BuildConfiguration returns the content of the file that the broker's executable takes with -c.
	BuildConfiguration(Server) (string, error)
	ConnectPublisher(ctx context.Context, client Client, topics Topics, handleReceipts func([]byte)) (Publisher, error)
	ConnectDevice(ctx context.Context, client Client) (Device, error)
}

// FindDriver returns the driver of kind.
func FindDriver(kind Kind) (Driver, error) {
	switch kind {
	case NATS:
		return natsDriver{}, nil
	case Mosquitto:
		return mosquittoDriver{}, nil
	}
	return nil, fmt.Errorf("broker %q: expected %s or %s", kind, NATS, Mosquitto)
}
