package broker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	natsConnectTimeout = 30 * time.Second
	// natsAckWait is long enough that no run sees a redelivery.
	natsAckWait = time.Minute
	// natsMaxConsumers replaces the server's default limit for a stream.
	natsMaxConsumers = 1 << 16
)

// natsDriver uses a file stream for each topic, synced for every message, and a durable push consumer for each subscription.
type natsDriver struct{}

func (natsDriver) BuildConfiguration(server Server) (string, error) {
	return fmt.Sprintf(`listen: "127.0.0.1:%d"
write_deadline: "60s"
jetstream {
  store_dir: %q
  sync_interval: always
  max_file_store: 4GB
  max_memory_store: 1GB
}
`, server.Port, server.Directory), nil
}

// natsClient is both a Publisher and a Device.
type natsClient struct {
	name       string
	connection *nats.Conn
	jetStream  jetstream.JetStream
}

func connectNATS(address, name string, options ...nats.Option) (*natsClient, error) {
	connection, err := nats.Connect("nats://"+address, append(options, nats.NoReconnect(), nats.Timeout(natsConnectTimeout))...)
	if err != nil {
		return nil, err
	}
	jetStream, err := jetstream.New(connection)
	if err != nil {
		connection.Close()
		return nil, err
	}
	return &natsClient{name, connection, jetStream}, nil
}

func (natsDriver) ConnectPublisher(ctx context.Context, address string, topics []string, handleReceipt func([]byte)) (Publisher, error) {
	client, err := connectNATS(address, "publisher")
	if err != nil {
		return nil, err
	}
	// The replies that create the streams also prove that the server has this subscription.
	_, err = client.connection.Subscribe(receiptTopic, func(message *nats.Msg) { handleReceipt(message.Data) })
	for _, topic := range topics {
		_, streamErr := client.jetStream.CreateStream(ctx, jetstream.StreamConfig{
			Name: topic, Subjects: []string{topic}, Storage: jetstream.FileStorage, MaxConsumers: natsMaxConsumers,
		})
		err = errors.Join(err, streamErr)
	}
	if err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

func (natsDriver) ConnectDevice(_ context.Context, address, name string, handleLoss func(error)) (Device, error) {
	return connectNATS(address, name, nats.ClosedHandler(func(connection *nats.Conn) {
		handleLoss(errors.Join(nats.ErrConnectionClosed, connection.LastError()))
	}))
}

func (c *natsClient) Publish(topic string, payload []byte) error {
	_, err := c.jetStream.PublishAsync(topic, payload)
	return err
}

func (c *natsClient) Close() { c.connection.Close() }

func (c *natsClient) Subscribe(ctx context.Context, subscription Subscription) error {
	subject := "d." + subscription.Topic + "." + c.name
	if _, err := c.connection.Subscribe(subject, func(message *nats.Msg) {
		subscription.Handle(Delivery{message.Data, func() error { return message.Respond(nil) }})
	}); err != nil {
		return err
	}
	// With consumer state on disk, the server's syncs compete with the devices' and the latency is in seconds.
	_, err := c.jetStream.CreatePushConsumer(ctx, subscription.Topic, jetstream.ConsumerConfig{
		Durable: c.name, DeliverSubject: subject, MemoryStorage: true,
		AckPolicy: jetstream.AckAllPolicy, AckWait: natsAckWait, MaxAckPending: subscription.MaxInflightMessages,
	})
	return err
}

// AcknowledgeDeliveries relies on AckAllPolicy.
func (c *natsClient) AcknowledgeDeliveries(deliveries []Delivery) error {
	return deliveries[len(deliveries)-1].Acknowledge()
}

func (c *natsClient) SendReceipt(receipt []byte) error {
	return c.connection.Publish(receiptTopic, receipt)
}
