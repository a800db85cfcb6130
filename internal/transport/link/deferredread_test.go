package link

import (
	"testing"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func expectQuiet(t *testing.T, n *network, sender *Link, description string, expected bool) []datagram.Datagram {
	t.Helper()
	sent, _ := sender.endpoint.Flush(n.now)
	if len(sent) == 0 || sent[len(sent)-1].IsQuiet != expected {
		t.Errorf("%s sent %d datagrams, expected a last one with IsQuiet %t", description, len(sent), expected)
	}
	return sent
}

func TestRelayWakesForEveryMessageThatIsNotSentQuietly(t *testing.T) {
	n := newNetwork(t, 1)
	sender, _ := n.connect(n.addNode("a-gateway", gatewayProfile), n.addNode("a-gateway-2", gatewayProfile))
	sender.SendQuietly(Safety, []byte("update"))
	expectQuiet(t, n, sender, "a quiet message", true)
	sender.SendQuietly(Safety, []byte("update"))
	sender.Send(Safety, testPayload[:2*closureBytes])
	expectQuiet(t, n, sender, "a long message after a quiet one", false)
	sender.Send(Safety, []byte("closure"))
	sender.SendQuietly(Safety, []byte("update"))
	expectQuiet(t, n, sender, "a message before a quiet one", false)
	sender.SendQuietly(Safety, []byte("update"))
	expectQuiet(t, n, sender, "a later quiet message", true)
}

func TestPollIsQuietAndItsAnswerWakesTheLeaf(t *testing.T) {
	n, gateway, robot := newLosslessPair(t)
	robot.findLink(gateway).SendNote([]byte{1}, NoteEliciting)
	expectQuiet(t, n, robot.findLink(gateway), "the poll", true)
	gateway.findLink(robot).SendNote([]byte{1}, NotePlain)
	expectQuiet(t, n, gateway.findLink(robot), "the answer", false)
}
