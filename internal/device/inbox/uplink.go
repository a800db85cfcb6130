package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// maxClaimsPerReceipt keeps a Receipt under 24 KiB.
const maxClaimsPerReceipt = 64

// uplink is the state of the exchange with the primary relay.
type uplink struct {
	config  *Config
	streams *streamTable
	results *resultTable

	// send is nil while detached.
	send func(data []byte, urgent bool)
	// countBacklogBytes returns the bytes of the control channel that the relay has not acknowledged. It may be nil.
	countBacklogBytes func() int
	// mustReattach means that stored data was lost, and the relay has to repeat it.
	mustReattach bool
	attachedAt   monotonic.Time
	// attachAcknowledgedAt is 0, or a time at which the relay had the last Attach.
	attachAcknowledgedAt monotonic.Time
	// isPartial means that the last Attach was marked as partial. Until then a relay limits the number of senders.
	isPartial bool

	nonce                 uint64
	expected, incarnation receipt.Incarnation
	registeredAt          monotonic.Time

	// claims wait for the next receipt.
	claims []receipt.Claim
	// appliedAt is when unreported Applied claims get a receipt of their own, or Never if there are none.
	appliedAt monotonic.Time
	// handledState is the Applied claim for the last zone state that the application has acknowledged, or zero.
	handledState receipt.Claim
	replay       replay
	scratch      []byte
}

// Attach starts delivery from a new primary relay. send must copy data and be
// reliable; urgent selects the safety channel instead of the control channel.
func (in *Inbox) Attach(now monotonic.Time, send func(data []byte, urgent bool)) {
	in.restartDelivery(now, send)
	// Only a second Attach on its link tells a relay of a rewind, after which ExpireLostSafety relies on its ages.
	in.uplink.mustReattach = in.HasLostSafety() && len(in.resolver.rewound) > 0
}

func (in *Inbox) restartDelivery(now monotonic.Time, send func(data []byte, urgent bool)) {
	in.transfers.forgetOffers(now)
	in.lostEpochCheckAt = now
	in.admission.isStalled, in.admission.resumeCost = false, 0
	in.admission.hasDroppedSafety, in.admission.hasReclaimed = false, false
	in.uplink.attachRelay(now, send)
}

func (u *uplink) attachRelay(now monotonic.Time, send func(data []byte, urgent bool)) {
	u.send, u.mustReattach, u.attachedAt, u.isPartial = send, false, now, u.streams.hasManySenders()
	u.attachAcknowledgedAt = 0
	u.claims = nil // They may predate a loss. The replay has all that still hold.
	u.sendMessage(u.streams.buildAttach().Append(nil), false)
	u.startReplay(now)
	u.results.restartSending()
	if u.registeredAt == 0 {
		u.sendRegister()
	}
}

// SetBacklogCounter makes repeated claims wait while count reports many unacknowledged bytes on the control channel.
func (in *Inbox) SetBacklogCounter(count func() int) { in.uplink.countBacklogBytes = count }

// Detach stops sending until the next Attach.
func (in *Inbox) Detach() { in.uplink.send, in.uplink.replay.waiting = nil, nil }

// SendAppliedClaims sends the claims of the durable commits now, instead of with the next receipt.
func (in *Inbox) SendAppliedClaims() { in.uplink.sendClaims(false) }

// GetIncarnation returns 0 until this start is registered.
func (in *Inbox) GetIncarnation() receipt.Incarnation { return in.uplink.incarnation }

// RegisteredAt returns when the ledger's acceptance of this start arrived, or 0.
func (in *Inbox) RegisteredAt() monotonic.Time { return in.uplink.registeredAt }

// sendMessage sends data if attached, and keeps its buffer for the next encoding.
func (u *uplink) sendMessage(data []byte, isUrgent bool) {
	if u.send != nil {
		u.send(data, isUrgent)
	}
	u.scratch = data
}

func (u *uplink) sendRegister() {
	u.sendMessage(wire.Register{Nonce: u.nonce, Expected: u.expected}.Append(u.scratch[:0]), false)
}

func (u *uplink) handleRegistered(now monotonic.Time, answer wire.Registered) {
	switch {
	case u.registeredAt != 0:
	case answer.Accepted:
		u.incarnation, u.registeredAt = answer.Incarnation, now
		u.startReplay(now)
	default:
		u.expected = answer.Incarnation
		u.sendRegister()
	}
}

// sendClaims sends the waiting claims, and the unreported Applied claims with them.
func (u *uplink) sendClaims(isUrgent bool) {
	if u.appliedAt != monotonic.Never {
		u.appliedAt = monotonic.Never
		for _, s := range u.streams.active {
			u.claims = s.appendAppliedClaims(u.claims, maxAppliedRunCount)
			if s.hasUnreportedApplied() && u.send != nil && !slices.Contains(u.replay.waiting, s) {
				u.replay.waiting = append(u.replay.waiting, s)
			}
		}
	}
	u.sendReceipts(u.claims, isUrgent)
	u.claims = u.claims[:0]
}

func (u *uplink) sendReceipts(claims []receipt.Claim, isUrgent bool) {
	for part := range slices.Chunk(claims, maxClaimsPerReceipt) {
		u.sendMessage(wire.Receipt{Incarnation: u.incarnation, Claims: part}.Append(u.scratch[:0]), isUrgent)
	}
}

func (u *uplink) sendHandledState() {
	if u.handledState.Last > 0 {
		u.sendReceipts([]receipt.Claim{u.handledState}, true)
	}
}

// claimRefetched queues the claim for a refetched message.
func (u *uplink) claimRefetched(s *stream, claim receipt.Claim) {
	claim.Sender = s.sender
	run := s.replaceOutcome(claim)
	if u.send != nil {
		u.claims = append(slices.DeleteFunc(u.claims, func(queuedClaim receipt.Claim) bool {
			isShorter := queuedClaim.Last <= run.Last
			queuedClaim.Last = run.Last
			return isShorter && queuedClaim == run
		}), run)
	}
}
