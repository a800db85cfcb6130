package message

// maxElectionCount is far below the distance between two epochs of a ledger.
const maxElectionCount = 1 << 10

// Continues reports whether only elections separate e from earlier. After more than maxElectionCount, it reports false.
func (e Epoch) Continues(earlier Epoch) bool { return earlier <= e && e-earlier <= maxElectionCount }
