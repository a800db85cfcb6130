package gossip

const (
	// EpidemicFanout, unless it is 0, is the number of neighbors that push each record to a relay.
	// It hides the loss of a parent, and is off because it multiplies the traffic. See journal/gossip.md.
	EpidemicFanout = 0
	// EpidemicReceipts also sends each new receipt to those neighbors.
	EpidemicReceipts = false
)
