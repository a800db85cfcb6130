package broker

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os/user"
	"time"

	mqtt "github.com/eclipse/paho.mqtt.golang"
	"github.com/eclipse/paho.mqtt.golang/packets"
)

// MQTT's quality-of-service levels.
const (
	atMostOnce  = 0
	atLeastOnce = 1
)

// mqttKeepalive is longer than a run.
const mqttKeepalive = time.Hour

// mosquittoDriver uses QoS 1 and persistent sessions.
type mosquittoDriver struct{}

func (mosquittoDriver) BuildConfiguration(server Server) (string, error) {
	// Started as root, Mosquitto would switch to a user that cannot write to server.Directory.
	account, err := user.Current()
	if err != nil {
		return "", err
	}
	return fmt.Sprintf(`listener %d %s
user %s
allow_anonymous true
persistence true
persistence_location %s/
max_inflight_messages %d
max_queued_messages 1000000
set_tcp_nodelay true
sys_interval 0
log_type error
log_type warning
`, server.Address.Port(), server.Address.Addr(), account.Username, server.Directory, server.MaxInflightMessages), nil
}

func waitForToken(ctx context.Context, token mqtt.Token) error {
	select {
	case <-token.Done():
		return token.Error()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// discardingStore replaces the library's store, which only a reconnection needs, and which keeps each delivery until Message.Ack.
type discardingStore struct{ mqtt.Store }

func (discardingStore) Put(string, packets.ControlPacket) {}
func (discardingStore) Del(string)                        {}

// mqttClient is a Device, or half of a Publisher.
type mqttClient struct {
	session    mqtt.Client
	connection net.Conn
}

func connectMQTT(ctx context.Context, client Client) (*mqttClient, error) {
	connection, err := client.Dial()
	if err != nil {
		return nil, err
	}
	options := mqtt.NewClientOptions().AddBroker("tcp://" + connection.RemoteAddr().String()).SetClientID(client.Name)
	options.SetCustomOpenConnectionFn(func(*url.URL, mqtt.ClientOptions) (net.Conn, error) { return connection, nil })
	options.SetCleanSession(false).SetAutoAckDisabled(true).SetAutoReconnect(false).SetKeepAlive(mqttKeepalive)
	options.SetLogger(slog.New(slog.DiscardHandler)).SetConnectionLostHandler(func(_ mqtt.Client, err error) { client.HandleLoss(err) })
	session := mqtt.NewClient(options.SetStore(discardingStore{mqtt.NewMemoryStore()}))
	if err := waitForToken(ctx, session.Connect()); err != nil {
		_ = connection.Close() // The library may have closed it.
		return nil, err
	}
	return &mqttClient{session, connection}, nil
}

// mqttPublisher has a second connection for receipts, so that they do not delay the broker's acknowledgements.
type mqttPublisher struct{ messages, receipts *mqttClient }

func (mosquittoDriver) ConnectPublisher(ctx context.Context, client Client, topics Topics, handleReceipts func([]byte)) (Publisher, error) {
	messages, err := connectMQTT(ctx, client)
	if err != nil {
		return nil, err
	}
	client.Name += "-receipts"
	receipts, err := connectMQTT(ctx, client)
	if err != nil {
		messages.session.Disconnect(0)
		return nil, err
	}
	publisher := mqttPublisher{messages, receipts}
	err = receipts.Subscribe(ctx, Subscription{Topic: topics.Receipts, Handle: func(delivery Delivery) { handleReceipts(delivery.Payload) }})
	if err != nil {
		publisher.Close()
		return nil, err
	}
	return publisher, nil
}

func (p mqttPublisher) Publish(topic string, payload []byte) error {
	return p.messages.session.Publish(topic, atLeastOnce, false, payload).Error()
}

func (p mqttPublisher) Close() {
	p.messages.session.Disconnect(0)
	p.receipts.session.Disconnect(0)
}

func (mosquittoDriver) ConnectDevice(ctx context.Context, client Client) (Device, error) {
	return connectMQTT(ctx, client)
}

func (c *mqttClient) Subscribe(ctx context.Context, subscription Subscription) error {
	var level byte = atMostOnce
	if subscription.IsDurable {
		level = atLeastOnce
	}
	return waitForToken(ctx, c.session.Subscribe(subscription.Topic, level, func(_ mqtt.Client, message mqtt.Message) {
		subscription.Handle(Delivery{Payload: message.Payload(), IsDurable: subscription.IsDurable, packetID: message.MessageID()})
	}))
}

// AcknowledgeDeliveries acknowledges each delivery, because MQTT has no cumulative acknowledgement. It makes one write, where
// Message.Ack would send a TCP segment for each. The library writes only whole packets, so the two writers cannot interleave.
func (c *mqttClient) AcknowledgeDeliveries(deliveries []Delivery) error {
	var buffer bytes.Buffer
	for _, delivery := range deliveries {
		packet := packets.PubackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Puback}, MessageID: delivery.packetID}
		if err := packet.Write(&buffer); err != nil {
			return err
		}
	}
	_, err := buffer.WriteTo(c.connection)
	return err
}

func (c *mqttClient) SendReceipts(topic string, receipts []byte) error {
	return c.session.Publish(topic, atMostOnce, false, receipts).Error()
}
