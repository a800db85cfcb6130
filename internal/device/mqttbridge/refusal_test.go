package mqttbridge

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// startProxy puts a proxy between the bridge and the broker. It closes the connection at each packet that filter rejects.
func (f *fixture) startProxy(filter func(*packets.ControlPacket) bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	fleettest.RequireSuccess(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	f.proxyAddress = listener.Addr().String()
	copyPackets := func(source io.ReadCloser, destination io.WriteCloser) {
		defer source.Close()
		defer destination.Close()
		for packet, err := packets.ReadPacket(source); err == nil && filter(packet); packet, err = packets.ReadPacket(source) {
			_, _ = packet.Content.WriteTo(destination) // The other direction notices a failure.
		}
	}
	go func() {
		for bridge, err := listener.Accept(); err == nil; bridge, err = listener.Accept() {
			if broker, err := net.Dial("tcp", f.config.BrokerAddress); err == nil {
				go copyPackets(bridge, broker)
				go copyPackets(broker, bridge)
			}
		}
	}()
}

// waitForCause returns the device's state for the message with id, once it has cause and a detail that contains text.
func (f *fixture) waitForCause(gateways *client.Client, id message.ID, cause, text string) (peer client.Peer) {
	f.t.Helper()
	f.WaitUntil("the peer has the cause "+cause+" with "+text, func() bool {
		page, err := gateways.ListPeers(f.Context, id.String(), client.PeerFilter{})
		fleettest.RequireSuccess(f.t, err)
		peer = page.Peers[0]
		return peer.Cause == cause && strings.Contains(peer.Detail, text)
	})
	return peer
}

func TestEntryThatCannotBeTakenBlocksOnlyItsSenderAndShowsTheCause(t *testing.T) {
	const otherSender = "s00/closures"
	for name, test := range map[string]struct{ setting, filter, expectedDetail string }{
		"announced limit":   {"max_packet_size 100000", "kernwick/device/messages/#", "its limit is 100000"},
		"refusal":           {"message_size_limit 100000", "kernwick/device/messages/#", "the broker refuses it with reason code 0x"},
		"unannounced limit": {"", "kernwick/device/messages/#", "the connection failed"},
		"no subscriber":     {"", "kernwick/device/messages/" + otherSender + "/#", "no consumer subscribes"},
		"silent consumer":   {"", "kernwick/device/messages/#", "no consumer has acknowledged"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startDevice(t, fleettest.StartRobotWith(t, "{zone_state: true}"), CommitOnAck)
			gateways, _ := f.ServeAPI()
			f.killBroker()
			f.startBroker("allow_anonymous true\n" + test.setting)
			if name == "unannounced limit" {
				f.startProxy(func(packet *packets.ControlPacket) bool {
					publication, isPublication := packet.Content.(*packets.Publish)
					return !isPublication || len(publication.Payload) < 100_000
				})
			}
			robot, zones := f.connectConsumer(test.filter), f.connectConsumer("kernwick/device/zones")
			blocked, later := f.Publish(protocol.Publish{}, make([]byte, 200_000)), f.Publish(protocol.Publish{}, nil)
			f.startBridge()
			f.waitForCause(gateways, blocked, client.CauseApplicationBlocked, test.expectedDetail)
			if peer := f.waitForCause(gateways, later, client.CauseApplicationBlocked, ""); peer.BlockedBy != blocked.String() {
				t.Errorf("the later message has the state %+v, expected one that names %s", peer, blocked)
			}
			status, err := gateways.Publish(f.Context, client.Publication{Sender: otherSender, To: "name=device"})
			fleettest.RequireSuccess(t, err)
			other, err := message.ParseID(status.ID)
			fleettest.RequireSuccess(t, err)
			f.WaitUntil("the other sender's message is applied", func() bool {
				for len(robot.entries) > 0 {
					switch id := (<-robot.entries).Properties.User.Get("id"); id {
					case status.ID:
						robot.sendAck(id)
					case later.String():
						t.Fatalf("%s overtook %s", later, blocked)
					}
				}
				return f.GetPeer(other).Applied
			})
			_, err = gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: fleettest.Zone, Holder: "door"})
			fleettest.RequireSuccess(t, err)
			zones.waitForZones(fleettest.Zone)
		})
	}
}

func TestCauseEndsWithTheAcknowledgement(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	gateways, _ := f.ServeAPI()
	payload := bytes.Repeat([]byte("x"), 2*maxHeldBytes)
	first, second := f.Publish(protocol.Publish{}, payload), f.Publish(protocol.Publish{}, nil)
	f.startBridge()
	f.waitForCause(gateways, second, client.CauseApplicationBlocked, "no consumer subscribes")
	robot := f.connectConsumer("kernwick/device/messages/#")
	if received := robot.receiveEntry(first); !bytes.Equal(received.Payload, payload) || received.Properties.MessageExpiry == nil {
		t.Errorf("the repetition has %d bytes and the expiry %v", len(received.Payload), received.Properties.MessageExpiry)
	}
	f.stopBridge()
	fleettest.RequireSuccess(t, f.node.Commit(kernwick.NewCursor(parseID(t, first.String()))))
	f.waitForCause(gateways, second, "", "")
}

func TestUnreachableBrokerShowsInThePeersStatus(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	gateways, _ := f.ServeAPI()
	f.killBroker()
	f.startBridge()
	id := f.Publish(protocol.Publish{}, nil)
	f.waitForCause(gateways, id, client.CauseApplicationBlocked, "cannot connect")
	f.startBroker("allow_anonymous true")
	f.connectConsumer("#").consumeThrough(storedCursors{}, id)
	f.WaitUntilApplied(id)
}

func TestMissingDecoderShowsInThePeersStatus(t *testing.T) {
	f := startFixture(t, CommitOnAck)
	gateways, _ := f.ServeAPI()
	f.stopNode()
	f.startNode(kernwick.WithDecoder("text/csv", local.NewDecoders(f.Context).Decode))
	if peer := f.waitForCause(gateways, f.publishRejected(), client.CauseDecoderUnavailable, "POST /v1/decode"); peer.State != client.StatePending {
		t.Errorf("the message has the state %+v, expected pending", peer)
	}
}

func TestBrokerModeDeletesNothingIfTheBrokerOmitsTheReasonCode(t *testing.T) {
	f := startFixture(t, CommitOnBroker)
	gateways, _ := f.ServeAPI()
	f.startProxy(func(packet *packets.ControlPacket) bool {
		if answer, isAnswer := packet.Content.(*packets.Puback); isAnswer {
			answer.ReasonCode = packets.PubackSuccess
		}
		return true
	})
	id := f.Publish(protocol.Publish{}, nil)
	f.startBridge()
	f.waitForCause(gateways, id, client.CauseApplicationBlocked, "use --commit ack")
	if count := f.node.CountUncommitted(); count != 1 {
		t.Errorf("%d entries are uncommitted, expected 1", count)
	}
}

func TestRepetitionsBackOff(t *testing.T) {
	config := Config{RetryInterval: time.Second}
	patch, closure := &kernwick.Message{Priority: kernwick.Safety, Size: 4 << 20}, &kernwick.Message{Priority: kernwick.Safety, Size: 1 << 10}
	for attemptCount, expected := range map[int][2]int{1: {1, 1}, 2: {2, 2}, 4: {8, 4}, 6: {32, 4}, 1000: {32, 4}} {
		for index, repeated := range []*kernwick.Message{patch, closure} {
			if delay := config.computeRetryDelay(kernwick.Entry{Message: repeated}, attemptCount); delay != time.Duration(expected[index])*time.Second {
				t.Errorf("the delay of %d bytes after attempt %d is %s, expected %d s", repeated.Size, attemptCount, delay, expected[index])
			}
		}
	}
}
