package credit

import "time"

// GetRestartDelay returns how long after the end of this run the buffer holds its grants together with those of the next run.
func (b *Budget) GetRestartDelay() time.Duration {
	poolBytes, spareBytes := b.poolBytes, b.spareBytes
	if len(b.phases) > 0 {
		last := b.phases[len(b.phases)-1]
		poolBytes, spareBytes = last.poolBytes, last.spareBytes
	}
	nextRunBytes := spareBytes + GetReorderAllowance(spareBytes)
	if b.reorderAllowances.limit == 0 {
		nextRunBytes = max(spareBytes, int64(len(b.accounts))*MinWindow) // A starting relay accepts every link.
	}
	switch {
	case b.renewalWindow > 0 && b.computeRenewalBytes() > spareBytes:
		// FullWindowReclaimDelay after its start, the next run leaves only the spare shares to this one.
		return ReclaimDelay
	case b.heldBytes+b.reorderAllowances.bytes+nextRunBytes <= poolBytes:
		return 0
	case b.renewalWindow > 0:
		return FullWindowReclaimDelay
	}
	return ReclaimDelay
}

// computeRenewalBytes returns heldBytes with each window limited to renewalWindow.
func (b *Budget) computeRenewalBytes() int64 {
	renewalBytes := b.heldBytes
	for _, account := range b.accounts {
		renewalBytes -= max(account.heldWindow-b.renewalWindow, 0)
	}
	return renewalBytes
}
