package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/receipt"
	"github.com/kernwick/kernwick/internal/wire"
)

// maxClaimsPerReceipt keeps a Receipt under 24 KiB.
const maxClaimsPerReceipt = 64

// uplink is the state of the exchange with the primary relay.
type uplink struct {
	// send is nil while detached.
	send func(data []byte, urgent bool)
	// mustReattach means that stored data was lost, and the relay has to repeat it.
	mustReattach bool
	attachedAt   monotonic.Time
	// isPartial means that the last Attach was marked as partial. Until then a relay limits the number of senders.
	isPartial bool
	// orphans are the payloads of corrupt messages. Their intact extents are used again.
	orphans []message.Digest

	nonce                 uint64
	expected, incarnation receipt.Incarnation
	registeredAt          monotonic.Time

	// claims wait for the next receipt.
	claims []receipt.Claim
	// appliedAt is when unreported Applied claims get a receipt of their own, or Never if there are none.
	appliedAt monotonic.Time
}

// Attach starts delivery from a new primary relay. send must copy data and be
// reliable; urgent selects the safety channel instead of the control channel.
func (in *Inbox) Attach(now monotonic.Time, send func(data []byte, urgent bool)) {
	in.forgetOffers(now)
	in.uplink.send, in.uplink.mustReattach, in.uplink.attachedAt = send, false, now
	in.admission.isStalled, in.admission.resumeCost = false, 0
	in.uplink.isPartial = in.hasManySenders()
	in.sendMessage(in.buildAttach().Append(nil), false)
	in.startReplay(now)
	if in.uplink.registeredAt == 0 {
		in.sendRegister()
	}
}

// Detach stops sending until the next Attach.
func (in *Inbox) Detach() { in.uplink.send, in.replay.waiting = nil, nil }

// RegisteredAt returns when the ledger's acceptance of this start arrived, or 0.
func (in *Inbox) RegisteredAt() monotonic.Time { return in.uplink.registeredAt }

// sendMessage sends data if attached, and keeps its buffer for the next encoding.
func (in *Inbox) sendMessage(data []byte, isUrgent bool) {
	if in.uplink.send != nil {
		in.uplink.send(data, isUrgent)
	}
	in.scratch = data
}

func (in *Inbox) sendRegister() {
	in.sendMessage(wire.Register{Nonce: in.uplink.nonce, Expected: in.uplink.expected}.Append(in.scratch[:0]), false)
}

func (in *Inbox) handleRegistered(now monotonic.Time, answer wire.Registered) {
	switch {
	case in.uplink.registeredAt != 0:
	case answer.Accepted:
		in.uplink.incarnation, in.uplink.registeredAt = answer.Incarnation, now
		in.startReplay(now)
	default:
		in.uplink.expected = answer.Incarnation
		in.sendRegister()
	}
}

// sendClaims sends the waiting claims, and the unreported Applied claims with them.
func (in *Inbox) sendClaims(isUrgent bool) {
	if in.uplink.appliedAt != monotonic.Never {
		in.uplink.appliedAt = monotonic.Never
		for _, s := range in.streams {
			in.uplink.claims = s.appendAppliedClaims(in.uplink.claims)
			s.dropOldRuns()
		}
	}
	in.sendReceipts(in.uplink.claims, isUrgent)
	in.uplink.claims = in.uplink.claims[:0]
}

func (in *Inbox) sendReceipts(claims []receipt.Claim, isUrgent bool) {
	for part := range slices.Chunk(claims, maxClaimsPerReceipt) {
		in.sendMessage(wire.Receipt{Incarnation: in.uplink.incarnation, Claims: part}.Append(in.scratch[:0]), isUrgent)
	}
}
