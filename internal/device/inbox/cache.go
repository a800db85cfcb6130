package inbox

import (
	"sync"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// maxCachedBytes bounds the messages that wait in memory for the subscriber. It reads the others from the log.
	maxCachedBytes = 128 << 10
	// cachedHeaderBytes is the approximate memory of a header.
	cachedHeaderBytes = 256
	// maxSlackBytes keeps small messages out of recycled buffers that are far larger.
	maxSlackBytes = 8 << 10
)

// cachedMessage is a copy of a stored message.
type cachedMessage struct {
	header  message.Header
	payload []byte
}

// idleMessages holds the copies that the subscriber has recycled. Without it they are two thirds of a device's garbage.
var idleMessages = sync.Pool{New: func() any { return new(cachedMessage) }}

// cacheMessage spares a subscriber that keeps up the read and the parsing of the stored record.
func (sub *subscriber) cacheMessage(e *entry, header *message.Header, inline []byte) {
	size := cachedHeaderBytes + len(inline)
	if sub.isSubscribed && e.blob == nil && len(header.Attributes) == 0 && sub.cachedBytes+size <= maxCachedBytes {
		cached := idleMessages.Get().(*cachedMessage)
		if cap(cached.payload) > maxSlackBytes+2*len(inline) {
			cached.payload = nil
		}
		cached.header, cached.payload = *header, append(cached.payload[:0], inline...)
		e.cached, sub.cachedBytes = cached, sub.cachedBytes+cap(cached.payload)+cachedHeaderBytes
	}
}

// takeCachedMessage removes the cached copy of e and returns it, or nil.
func (sub *subscriber) takeCachedMessage(e *entry) *cachedMessage {
	cached := e.cached
	e.cached = nil
	if cached != nil {
		sub.cachedBytes -= cachedHeaderBytes + cap(cached.payload)
	}
	return cached
}

// Recycle lets a later entry reuse the memory of Header and Payload. It is optional, may be
// called once and on any goroutine, and the caller must not use either field afterwards.
func (e Entry) Recycle() {
	if e.cached != nil {
		idleMessages.Put(e.cached)
	}
}
