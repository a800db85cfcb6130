package credit

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// A leaf's spare shares are 28/128 of its buffer and its windows 92/128, so the reorder allowances of all windows fit the spare shares.
const reorderAllowanceNumerator, reorderAllowanceDenominator = 28, 92

// GetReorderAllowance returns by how many bytes overtaken packets may exceed the window of a leaf's
// current grant. A robot at its full rate loses 12 KB in one packet lifetime, which its window cannot spare.
func GetReorderAllowance(window int64) int64 {
	return window * reorderAllowanceNumerator / reorderAllowanceDenominator
}

// reorderAllowances accounts for the reorder allowances of a leaf's senders. New links and advances compete with them for the spare shares.
type reorderAllowances struct {
	// limit bounds bytes plus Budget.heldBytes. It is 0 on a relay, which allows no reorder allowance.
	limit, bytes int64
	// linkBytes is the first window of a link, with its reorder allowance rounded up.
	linkBytes int64
	// shrinking has the accounts whose reorder allowance exceeds that of their grant.
	shrinking []*Account
}

// reorderAllowance is one account's part of reorderAllowances.
type reorderAllowance struct {
	bytes, targetBytes int64
	// gaps has the packets that may be overtaken and still in the network, oldest first. gapBytes is their sum.
	gaps     queue.Queue[gap]
	gapBytes int64
}

// gap is a run of packets with the numbers in [first, end). Those that are still missing have at most byteCount bytes.
type gap struct {
	first, end uint32
	byteCount  int64
	expiresAt  monotonic.Time
}

// dropGaps forgets the oldest gaps while they are expired or filled. The leaf's rate bounds the others.
func (a *reorderAllowance) dropGaps(now monotonic.Time) {
	for a.gaps.Len() > 0 {
		if oldest := a.gaps.Items()[0]; now < oldest.expiresAt && oldest.byteCount > 0 {
			return
		}
		a.gapBytes -= a.gaps.Pop().byteCount
	}
}

// RecordGap notes that the packet with the number end has overtaken those from first, each of at most packetBytes. A relay ignores it.
func (b *Budget) RecordGap(now monotonic.Time, account *Account, first, end uint32, packetBytes int64) {
	if b.reorderAllowances.limit == 0 {
		return
	}
	own, byteCount := &account.reorderAllowance, int64(end-first)*packetBytes
	own.gaps.Push(gap{first: first, end: end, byteCount: byteCount, expiresAt: now.Add(datagram.MaxLifetime)})
	own.gapBytes += byteCount
	own.dropGaps(now)
}

// RecordLatePacket notes that a packet of a gap has arrived, and so left the network. Jitter causes far more gaps than loss does.
func (b *Budget) RecordLatePacket(account *Account, number uint32, packetBytes int64) {
	own := &account.reorderAllowance
	gaps := own.gaps.Items()
	for index := len(gaps) - 1; index >= 0 && number < gaps[index].end; index-- {
		if number >= gaps[index].first {
			gaps[index].byteCount -= packetBytes
			own.gapBytes -= packetBytes
			return
		}
	}
}

// getMaxWindow returns the largest window that fits the limit for account.
func (o *reorderAllowances) getMaxWindow(account *Account, heldBytes int64) int64 {
	if o.limit == 0 {
		return math.MaxInt64
	}
	available := o.limit - (heldBytes - account.heldWindow) - (o.bytes - account.reorderAllowance.bytes)
	fitting := available * reorderAllowanceDenominator / (reorderAllowanceDenominator + reorderAllowanceNumerator)
	return max(min(fitting, available-account.reorderAllowance.bytes), account.grant.Window)
}

// getStandbyReserve returns the bytes that a leaf's only responsive link must leave for a second one. Its
// reorder allowance would otherwise fill the spare shares, and the leaf would have no standby during a transfer.
func (b *Budget) getStandbyReserve() int64 {
	responsiveCount := 0
	for _, account := range b.accounts {
		if !account.isSilent {
			responsiveCount++
			if responsiveCount > 1 {
				return 0
			}
		}
	}
	return b.reorderAllowances.linkBytes
}

// followWindow is called with each new window of account, and with 0 when it is closed. A sender learns of a lower
// grant with its next acknowledgement, so it can exceed it only with packets that the leaf has already reported missing.
func (o *reorderAllowances) followWindow(account *Account, window int64) {
	if o.limit == 0 {
		return
	}
	own := &account.reorderAllowance
	own.targetBytes = GetReorderAllowance(window)
	if !o.resizeAllowance(own) && !slices.Contains(o.shrinking, account) {
		o.shrinking = append(o.shrinking, account)
	}
}

// resizeAllowance moves own as far toward its target as its gaps permit.
func (o *reorderAllowances) resizeAllowance(own *reorderAllowance) (isAtTarget bool) {
	bytes := max(own.targetBytes, min(own.bytes, own.gapBytes))
	o.bytes, own.bytes = o.bytes+bytes-own.bytes, bytes
	return bytes == own.targetBytes
}

// shrinkDue reports whether it has freed any bytes.
func (o *reorderAllowances) shrinkDue(now monotonic.Time) bool {
	previousBytes := o.bytes
	o.shrinking = slices.DeleteFunc(o.shrinking, func(account *Account) bool {
		account.reorderAllowance.dropGaps(now)
		return o.resizeAllowance(&account.reorderAllowance)
	})
	return o.bytes < previousBytes
}

func (o *reorderAllowances) getDeadline() monotonic.Time {
	deadline := monotonic.Never
	for _, account := range o.shrinking {
		if gaps := account.reorderAllowance.gaps.Items(); len(gaps) > 0 {
			deadline = min(deadline, gaps[0].expiresAt)
		}
	}
	return deadline
}
