package message

// maxElectionCount is far below the distance between two epochs of a ledger.
const maxElectionCount = 1 << 10

// Continues reports whether only elections separate e from earlier. After more than maxElectionCount, it reports false.
func (e Epoch) Continues(earlier Epoch) bool { return earlier <= e && e-earlier <= maxElectionCount }

// IsInBlockOf reports whether e and other are in one aligned block of maxElectionCount epochs.
// The later of the two then Continues the earlier, and unlike Continues, the relation is transitive.
func (e Epoch) IsInBlockOf(other Epoch) bool { return e/maxElectionCount == other/maxElectionCount }
