package broker

import (
	"context"
	"fmt"
	"log/slog"
	"os/user"
	"time"

	mqtt "github.com/eclipse/paho.mqtt.golang"
)

// MQTT's quality-of-service levels.
const (
	atMostOnce  = 0
	atLeastOnce = 1
)

// mqttKeepalive is longer than a run.
const mqttKeepalive = 2 * time.Minute

// mosquittoDriver uses QoS 1 and persistent sessions.
type mosquittoDriver struct{}

func (mosquittoDriver) BuildConfiguration(server Server) (string, error) {
	// Started as root, Mosquitto would switch to a user that cannot write to server.Directory.
	account, err := user.Current()
	if err != nil {
		return "", err
	}
	return fmt.Sprintf(`listener %d 127.0.0.1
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
`, server.Port, account.Username, server.Directory, server.MaxInflightMessages), nil
}

func waitForToken(ctx context.Context, token mqtt.Token) error {
	select {
	case <-token.Done():
		return token.Error()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func connectMQTT(ctx context.Context, address, name string, handleLoss func(error)) (mqtt.Client, error) {
	options := mqtt.NewClientOptions().AddBroker("tcp://" + address).SetClientID(name).SetLogger(slog.New(slog.DiscardHandler))
	options.SetCleanSession(false).SetAutoAckDisabled(true).SetAutoReconnect(false).SetKeepAlive(mqttKeepalive)
	if handleLoss != nil {
		options.SetConnectionLostHandler(func(_ mqtt.Client, err error) { handleLoss(err) })
	}
	client := mqtt.NewClient(options)
	return client, waitForToken(ctx, client.Connect())
}

// mqttPublisher has a second connection for receipts, so that they do not delay the broker's acknowledgements.
type mqttPublisher struct{ messages, receipts mqtt.Client }

func (mosquittoDriver) ConnectPublisher(ctx context.Context, address string, _ []string, handleReceipt func([]byte)) (Publisher, error) {
	messages, err := connectMQTT(ctx, address, "publisher", nil)
	if err != nil {
		return nil, err
	}
	receipts, err := connectMQTT(ctx, address, "receipts", nil)
	publisher := mqttPublisher{messages, receipts}
	if err == nil {
		err = waitForToken(ctx, receipts.Subscribe(receiptTopic, atMostOnce, func(_ mqtt.Client, message mqtt.Message) {
			handleReceipt(message.Payload())
		}))
	}
	if err != nil {
		publisher.Close()
		return nil, err
	}
	return publisher, nil
}

func (p mqttPublisher) Publish(topic string, payload []byte) error {
	return p.messages.Publish(topic, atLeastOnce, false, payload).Error()
}

func (p mqttPublisher) Close() {
	p.messages.Disconnect(0)
	p.receipts.Disconnect(0)
}

type mqttDevice struct{ client mqtt.Client }

func (mosquittoDriver) ConnectDevice(ctx context.Context, address, name string, handleLoss func(error)) (Device, error) {
	client, err := connectMQTT(ctx, address, name, handleLoss)
	return mqttDevice{client}, err
}

func (d mqttDevice) Subscribe(ctx context.Context, subscription Subscription) error {
	return waitForToken(ctx, d.client.Subscribe(subscription.Topic, atLeastOnce, func(_ mqtt.Client, message mqtt.Message) {
		subscription.Handle(Delivery{message.Payload(), func() error { message.Ack(); return nil }})
	}))
}

// AcknowledgeDeliveries acknowledges each delivery, because MQTT has no cumulative acknowledgement.
func (mqttDevice) AcknowledgeDeliveries(deliveries []Delivery) error {
	for _, delivery := range deliveries {
		if err := delivery.Acknowledge(); err != nil {
			return err
		}
	}
	return nil
}

func (d mqttDevice) SendReceipt(receipt []byte) error {
	return d.client.Publish(receiptTopic, atMostOnce, false, receipt).Error()
}
