package protocol

import "github.com/kernwick/kernwick/internal/ledger/charter"

// FirstHostMessage is the lowest first byte of a message between voters that belongs to their hosts. A Replica ignores those.
const FirstHostMessage = 128

// messageKindsPerRuleVersion gives each rule version its own first bytes. A Replica ignores all others, so voters of two
// versions never share a ledger, although their relays link.
const messageKindsPerRuleVersion = 32

// The first byte of a message between voters.
const (
	ConsensusMessage = byte(charter.CurrentRuleVersion-1)*messageKindsPerRuleVersion%FirstHostMessage + iota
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
