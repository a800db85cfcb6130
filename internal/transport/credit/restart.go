package credit

// LeavesRoomForRestart reports whether the buffer holds the current grants together with those of a run that starts now.
func (b *Budget) LeavesRoomForRestart() bool {
	poolBytes, spareBytes := b.poolBytes, b.spareBytes
	if len(b.phases) > 0 {
		last := b.phases[len(b.phases)-1]
		poolBytes, spareBytes = last.poolBytes, last.spareBytes
	}
	if b.reorderAllowances.limit == 0 {
		// A starting relay accepts every link.
		return b.heldBytes+max(spareBytes, int64(len(b.accounts))*MinWindow) <= poolBytes
	}
	if b.heldBytes+b.reorderAllowances.bytes+spareBytes+GetReorderAllowance(spareBytes) > poolBytes {
		return false
	}
	// After FullWindowReclaimDelay, the next run leaves only the spare shares to this one.
	renewalBytes := b.heldBytes
	for _, account := range b.accounts {
		renewalBytes -= max(account.heldWindow-b.renewalWindow, 0)
	}
	return b.renewalWindow == 0 || renewalBytes <= spareBytes
}
