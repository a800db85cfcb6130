package transfer

// maxQueuedBacklogCount bounds the missing payloads of old messages that take memory, at about 150 bytes each.
const maxQueuedBacklogCount = 1 << 15

// CanRetainBacklog reports whether a caller should retain and Prefetch further payloads of old messages.
// It should not while the store has yet to find its own, or while many wait for their pulls.
func (p *Payloads) CanRetainBacklog() bool {
	queuedCount := 0
	for _, waiting := range p.queues {
		if waiting.key.isBacklog {
			queuedCount += waiting.Len()
		}
	}
	return queuedCount < maxQueuedBacklogCount && !p.config.Store.IsLoading()
}
