// Package broker puts NATS JetStream and Mosquitto behind one interface, with their tuned settings.
package broker

import (
	"context"
	"fmt"
)

// Kind names a broker.
type Kind string

// The brokers.
const (
	NATS      Kind = "nats"
	Mosquitto Kind = "mosquitto"
)

// receiptTopic carries the devices' receipts to the publisher, without persistence.
const receiptTopic = "r"

// Server is what a broker's configuration file depends on.
type Server struct {
	// Port is a loopback TCP port.
	Port      int
	Directory string
	// MaxInflightMessages limits a client's unacknowledged messages, for a broker without a limit by subscription.
	MaxInflightMessages int
}

// Delivery is one message from the broker.
type Delivery struct {
	Payload     []byte
	Acknowledge func() error
}

// Subscription is a device's durable, at-least-once subscription to one topic.
type Subscription struct {
	Topic string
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
	SendReceipt(receipt []byte) error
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
	ConnectPublisher(ctx context.Context, address string, topics []string, handleReceipt func([]byte)) (Publisher, error)
	// ConnectDevice calls handleLoss if the connection later breaks.
	ConnectDevice(ctx context.Context, address, name string, handleLoss func(error)) (Device, error)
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
