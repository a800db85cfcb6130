package link

import (
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// markUrgentDatagrams lets one turn of the Safety lane overtake other links' data on Wi-Fi. Links between gateways cross no radio.
// Data of the same link would count as lost once it is overtaken, and then hold the window. See journal/decisions/priority-mark.md.
func (s *sender) markUrgentDatagrams(datagrams []datagram.Datagram) {
	if s.connection.joinsGateways() || s.hasOrdinaryDataInFlight() {
		return
	}
	for index := range datagrams {
		datagrams[index].IsUrgent = true
	}
}

func (s *sender) hasOrdinaryDataInFlight() bool {
	packets := s.flight.packets.Items()
	for index := range packets {
		if packet := &packets[index]; !packet.isResolved && packet.class > Safety && packet.kinds.Has(frame.Stream|frame.Chunk) {
			return true
		}
	}
	return false
}
