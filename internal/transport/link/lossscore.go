package link

const (
	// A lost packet adds lossWeight and a delivered one subtracts 1, so the score grows at over 25% loss.
	lossWeight = 3
	// lossyScore takes about 20 packets at 50% loss.
	lossyScore   = 20
	maxLossScore = 2 * lossyScore
)

// lossScore is a cumulative sum test for steady loss, over the packets of both directions.
type lossScore int

// addPackets counts only the start of a run of lostCount packets, since the rest is an outage.
func (s *lossScore) addPackets(lostCount, deliveredCount int) {
	*s = min(max(*s+lossScore(lossWeight*min(lostCount, outageRunLength-1)-deliveredCount), 0), maxLossScore)
}

// IsLossy reports that the link has recently lost well over a quarter of its packets.
func (l *Link) IsLossy() bool { return l.flight.lossScore >= lossyScore }
