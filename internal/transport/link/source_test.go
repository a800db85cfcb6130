package link

import "testing"

func TestOnlyTheDialerLetsTheRouteSelectItsSource(t *testing.T) {
	n := newNetwork(t, 1)
	robot := n.addNode("a-robot", robotProfile)
	fromRobot, toRobot := n.connect(robot, n.addNode("a-gateway", gatewayProfile))
	for _, sender := range []*Link{fromRobot, toRobot} {
		sender.Send(Control, []byte("data"))
		if sent, _ := sender.endpoint.Flush(n.now); len(sent) == 0 || sent[0].IsFromDialer != (sender == fromRobot) {
			t.Errorf("the link to %s sent %+v, expected IsFromDialer %t", sender.Peer().Name, sent, sender == fromRobot)
		}
	}
}
