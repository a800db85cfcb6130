package link

import (
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// markUrgentDatagrams gives one turn of the Safety lane priority on Wi-Fi. Links between gateways cross no radio.
func (l *Link) markUrgentDatagrams(sent []datagram.Datagram) {
	for index := range sent {
		sent[index].IsUrgent = !l.joinsGateways()
	}
}
