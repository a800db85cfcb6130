package link

import "testing"

func TestSafetyDataOnARadioIsUrgentAndControlDataOfALeafIsQuiet(t *testing.T) {
	n := newNetwork(t, 1)
	relay := n.addNode("a-gateway", gatewayProfile)
	fromRobot, toRobot := n.connect(n.addNode("a-robot", robotProfile), relay)
	betweenGateways, _ := n.connect(n.addNode("a-gateway-2", gatewayProfile), relay)
	for _, sender := range []*Link{fromRobot, toRobot, betweenGateways} {
		for _, class := range []Class{Control, Safety, Normal, Bulk} {
			sender.Send(class, []byte("data"))
			sent, _ := sender.endpoint.Flush(n.now)
			if expected := class == Safety && sender != betweenGateways; len(sent) == 0 || sent[0].IsUrgent != expected {
				t.Errorf("class %d to %s sent %+v, expected IsUrgent %t", class, sender.Peer().Name, sent, expected)
			} else if expected := class == Control && sender == fromRobot; sent[0].IsQuiet != expected {
				t.Errorf("class %d to %s sent %+v, expected IsQuiet %t", class, sender.Peer().Name, sent, expected)
			}
		}
	}
}

func TestSafetyDataNeverOvertakesDataOfItsOwnLink(t *testing.T) {
	n := newNetwork(t, 1)
	_, sender := n.connect(n.addNode("a-robot", robotProfile), n.addNode("a-gateway", gatewayProfile))
	for _, class := range []Class{Normal, Safety} {
		sender.Send(class, []byte("data"))
		if sent, _ := sender.endpoint.Flush(n.now); len(sent) == 0 || sent[0].IsUrgent {
			t.Errorf("class %d sent %+v, expected a datagram without IsUrgent", class, sent)
		}
	}
}
