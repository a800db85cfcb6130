package mqttbridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/device/local"
)

const (
	keepAliveSeconds = 5
	// ackQueueLength bounds the unread acknowledgements. A dropped one costs a repetition.
	ackQueueLength = 16
	// resultQueueLength bounds the results that wait for the node.
	resultQueueLength = 256
	// protocolPacketBytes is the size of the largest packet of MQTT.
	protocolPacketBytes = 1<<28 - 1
)

// session is one connection to the broker and one subscription to the node. A failure of either ends both.
type session struct {
	config *Config
	bootID string
	topics topics
	// membership is that of the node.
	membership string
	node       *local.Client
	broker     *paho.Client
	// maxPacketBytes is the limit that the broker has announced, or that of MQTT.
	maxPacketBytes int64
	// lanes maps a sender to its *lane.
	lanes    sync.Map
	backoffs *backoffTable
	outage   *outageReporter
	// largePayloadMutex keeps all but one payload above maxHeldBytes out of memory.
	largePayloadMutex    sync.Mutex
	hasSubscriberReports atomic.Bool
	// zoneAcks has the acknowledgements of zone states, and acknowledgedZones the last one that the node has accepted.
	zoneAcks          chan kernwick.ID
	acknowledgedZones atomic.Pointer[kernwick.ID]
	results           chan consumerResult
	// omitsZoneAckQueue means that the last session failed with errSecondConnection.
	omitsZoneAckQueue bool
}

// errSecondConnection means that the broker took the connection of resumeZoneAcks, and then not the main one.
var errSecondConnection = errors.New("second connection")

// Run forwards entries until ctx ends or another program subscribes to the node. It outlasts restarts of the node and the broker.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	if config.readClock == nil {
		config.readClock = boottime.Now
	}
	bootID, err := readBootID()
	if err != nil {
		return err
	}
	node := local.NewClient(config.SocketPath)
	defer node.Close()
	var backoffs backoffTable
	outage := outageReporter{node: node}
	defer func() { _ = outage.stopReports() }()
	for loggedError := ""; ; {
		current := session{
			config: &config, bootID: bootID, node: node, omitsZoneAckQueue: errors.Is(err, errSecondConnection),
			maxPacketBytes: protocolPacketBytes, backoffs: &backoffs, outage: &outage, zoneAcks: make(chan kernwick.ID, ackQueueLength),
			results: make(chan consumerResult, resultQueueLength),
		}
		err = current.runUntilFailure(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, kernwick.ErrReplaced):
			return fmt.Errorf("another program reads the node's inbox: %w", err)
		case err.Error() != loggedError:
			loggedError = err.Error()
			config.Logger.Warn("the bridge is not forwarding, and will retry", "error", err)
		}
		// An entry that may have caused the failure waits by itself, and the zone state must not wait with it.
		delay := config.RetryInterval
		if backoffs.wasInterrupted.Swap(false) {
			delay = 0
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
	}
}

// runUntilFailure returns the first failure.
func (s *session) runUntilFailure(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	health, err := s.node.GetHealth(ctx)
	if err != nil {
		return err
	}
	s.membership = health.Membership
	if s.topics, err = newTopics(s.config.TopicTemplate, s.config.PrefixTemplate, health.Name, health.Site); err != nil {
		return err
	}
	// The main connection comes last, so that it remains if the broker gives both one client ID.
	hasZoneAckQueue := s.config.CommitMode == CommitOnAck && !s.omitsZoneAckQueue && s.resumeZoneAcks(ctx, "kernwick-"+health.Name+"/zones")
	if err := s.connectToBroker(ctx, "kernwick-"+health.Name, cancel); err != nil {
		if hasZoneAckQueue {
			err = fmt.Errorf("%w: %w", errSecondConnection, err)
		}
		err = fmt.Errorf("broker %s: %w", s.config.BrokerAddress, err)
		return cmp.Or(s.outage.startReports(ctx, err), err)
	}
	_ = s.outage.stopReports() // The subscription of this session follows in any case.
	s.config.Logger.Info("the bridge is connected", "broker", s.config.BrokerAddress, "status_topic", s.topics.status, "commit", s.config.CommitMode)
	var group sync.WaitGroup
	group.Go(func() { cancel(s.publishStatuses(ctx)) })
	group.Go(func() { s.forwardEntries(ctx, cancel) })
	group.Go(func() { cancel(s.publishZones(ctx)) })
	group.Go(func() { cancel(s.forwardZoneAcks(ctx)) })
	group.Go(func() { s.forwardResults(ctx) })
	group.Wait()
	return context.Cause(ctx)
}

// connectToBroker opens the session's main connection. It ends without a DISCONNECT, so the broker always publishes the will.
func (s *session) connectToBroker(ctx context.Context, clientID string, fail func(error)) (err error) {
	var answer *paho.Connack
	s.broker, answer, err = s.dialBroker(ctx, &paho.Connect{
		ClientID: clientID, CleanStart: true,
		WillMessage: &paho.WillMessage{Topic: s.topics.status, QoS: 1, Retain: true, Payload: disconnectedStatus},
	}, s.handleAck, fail)
	if err == nil && answer.Properties != nil && answer.Properties.MaximumPacketSize != nil {
		s.maxPacketBytes = int64(*answer.Properties.MaximumPacketSize)
	}
	if err == nil && s.config.CommitMode == CommitOnAck {
		err = s.subscribeToAcks(ctx, s.broker)
	}
	return err
}

// dialBroker adds the credentials and the keep-alive to request, and opens a connection that lasts until ctx ends.
func (s *session) dialBroker(ctx context.Context, request *paho.Connect, handle func(paho.PublishReceived) (bool, error), fail func(error)) (*paho.Client, *paho.Connack, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", s.config.BrokerAddress)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	broker := paho.NewClient(paho.ClientConfig{
		Conn:              packets.NewThreadSafeConn(connection),
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){handle},
		OnClientError:     func(err error) { fail(fmt.Errorf("broker %s: %w", s.config.BrokerAddress, err)) },
		OnServerDisconnect: func(disconnect *paho.Disconnect) {
			fail(fmt.Errorf("broker %s disconnected with reason code %#x", s.config.BrokerAddress, disconnect.ReasonCode))
		},
	})
	request.KeepAlive = keepAliveSeconds
	request.Username, request.UsernameFlag = s.config.Username, s.config.Username != ""
	request.Password, request.PasswordFlag = []byte(s.config.Password), s.config.Password != ""
	answer, err := broker.Connect(ctx, request)
	if err != nil && answer != nil {
		err = fmt.Errorf("connection refused: %s", (&packets.Connack{ReasonCode: answer.ReasonCode}).Reason())
	}
	return broker, answer, err
}

func (s *session) subscribeToAcks(ctx context.Context, broker *paho.Client) error {
	_, err := broker.Subscribe(ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: s.topics.ack, QoS: 1, NoLocal: true}}})
	return err
}
