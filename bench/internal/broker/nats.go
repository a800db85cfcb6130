package broker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	// natsAckWait is long enough that no run sees a redelivery.
	natsAckWait = time.Hour
	// natsMaxConsumers replaces the server's default limit for a stream.
	natsMaxConsumers = 1 << 16
)

// natsDriver uses a file stream for each topic, synced for every message, and a durable push consumer for each durable subscription.
type natsDriver struct{}

func (natsDriver) BuildConfiguration(server Server) (string, error) {
	return fmt.Sprintf(`listen: "%s"
write_deadline: "60s"
jetstream {
  store_dir: %q
  sync_interval: always
  max_file_store: 4GB
  max_memory_store: 1GB
}
`, server.Address, server.Directory), nil
}

// natsClient is both a Publisher and a Device.
type natsClient struct {
	name       string
	connection *nats.Conn
	jetStream  jetstream.JetStream
}

// natsDialer supplies the connection, in place of a URL.
type natsDialer func() (net.Conn, error)

func (dial natsDialer) InProcessConn() (net.Conn, error) { return dial() }

func connectNATS(client Client) (*natsClient, error) {
	connection, err := nats.Connect("", nats.InProcessServer(natsDialer(client.Dial)), nats.NoReconnect(), nats.Timeout(connectTimeout),
		nats.NoCallbacksAfterClientClose(), nats.ClosedHandler(func(connection *nats.Conn) {
			client.HandleLoss(errors.Join(nats.ErrConnectionClosed, connection.LastError()))
		}))
	if err != nil {
		return nil, err
	}
	jetStream, err := jetstream.New(connection)
	if err != nil {
		connection.Close()
		return nil, err
	}
	return &natsClient{client.Name, connection, jetStream}, nil
}

func (natsDriver) ConnectPublisher(ctx context.Context, options Client, topics Topics, handleReceipts func([]byte)) (Publisher, error) {
	client, err := connectNATS(options)
	if err != nil {
		return nil, err
	}
	// The replies that create the streams also prove that the server has this subscription.
	_, err = client.connection.Subscribe(topics.Receipts, func(message *nats.Msg) { handleReceipts(message.Data) })
	for _, topic := range topics.Messages {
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

func (natsDriver) ConnectDevice(_ context.Context, client Client) (Device, error) {
	return connectNATS(client)
}

func (c *natsClient) Publish(topic string, payload []byte) error {
	_, err := c.jetStream.PublishAsync(topic, payload)
	return err
}

func (c *natsClient) Close() { c.connection.Close() }

func (c *natsClient) Subscribe(ctx context.Context, subscription Subscription) error {
	handleMessage := func(message *nats.Msg) {
		subscription.Handle(Delivery{Payload: message.Data, IsDurable: subscription.IsDurable, replySubject: message.Reply})
	}
	if !subscription.IsDurable {
		_, err := c.connection.Subscribe(subscription.Topic, handleMessage)
		return errors.Join(err, c.connection.FlushWithContext(ctx))
	}
	subject := "d." + subscription.Topic + "." + c.name
	if _, err := c.connection.Subscribe(subject, handleMessage); err != nil {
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
	return c.connection.Publish(deliveries[len(deliveries)-1].replySubject, nil)
}

func (c *natsClient) SendReceipts(topic string, receipts []byte) error {
	return c.connection.Publish(topic, receipts)
}
