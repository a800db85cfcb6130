package credit

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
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
	// shrinksAt is when the packets that were overtaken under an earlier grant have left the network.
	shrinksAt monotonic.Time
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
			if responsiveCount++; responsiveCount > 1 {
				return 0
			}
		}
	}
	return b.reorderAllowances.linkBytes
}

// followWindow is called with each new window of account, and with 0 when it is closed. A sender learns
// of a lower grant with its next acknowledgement, so it can exceed it only with packets that it has already sent.
func (o *reorderAllowances) followWindow(account *Account, window int64) {
	if o.limit == 0 {
		return
	}
	own := &account.reorderAllowance
	o.shrinking = slices.DeleteFunc(o.shrinking, func(other *Account) bool { return other == account })
	if own.targetBytes = GetReorderAllowance(window); own.targetBytes >= own.bytes {
		o.applyTarget(account)
		return
	}
	own.shrinksAt = account.usage.lastReceivedAt.Add(datagram.MaxLifetime)
	o.shrinking = append(o.shrinking, account)
}

func (o *reorderAllowances) applyTarget(account *Account) {
	o.bytes += account.reorderAllowance.targetBytes - account.reorderAllowance.bytes
	account.reorderAllowance.bytes = account.reorderAllowance.targetBytes
}

// shrinkDue reports whether it has freed any bytes.
func (o *reorderAllowances) shrinkDue(now monotonic.Time) bool {
	previousBytes := o.bytes
	o.shrinking = slices.DeleteFunc(o.shrinking, func(account *Account) bool {
		if now >= account.reorderAllowance.shrinksAt {
			o.applyTarget(account)
		}
		return now >= account.reorderAllowance.shrinksAt
	})
	return o.bytes < previousBytes
}

func (o *reorderAllowances) getDeadline() monotonic.Time {
	deadline := monotonic.Never
	for _, account := range o.shrinking {
		deadline = min(deadline, account.reorderAllowance.shrinksAt)
	}
	return deadline
}
