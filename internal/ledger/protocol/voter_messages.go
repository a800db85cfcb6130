package protocol

// FirstHostMessage is the lowest first byte of a message between voters that belongs to their hosts. A Replica ignores those.
const FirstHostMessage = 128

// The first byte of a message between voters.
const (
	ConsensusMessage = iota
	ClockQueryMessage
	ClockAnswerMessage
	AuditMessage
	ClockProbeMessage
	ClockEchoMessage
	VoterBoundMessage
	HoldingsMessage
	PageRequestMessage
	PageResponseMessage
	HistoryNoticeMessage
	DeviceAnchorsMessage
	VoterContactMessage
)
