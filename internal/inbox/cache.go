package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/message"
)

const (
	// maxCachedBytes bounds the messages that wait in memory for the subscriber. It reads the others from the log.
	maxCachedBytes = 128 << 10
	// cachedHeaderBytes is the approximate memory of a header.
	cachedHeaderBytes = 256
)

// cacheMessage spares a subscriber that keeps up the read and the parsing of the stored record.
func (in *Inbox) cacheMessage(stored *entry, header *message.Header, inline []byte) {
	size := cachedHeaderBytes + len(inline)
	if in.isSubscribed && stored.blob == nil && len(header.Attributes) == 0 && in.cachedBytes+size <= maxCachedBytes {
		stored.cached = &Entry{Header: header, Payload: slices.Clone(inline)}
		in.cachedBytes += size
	}
}

// takeCachedMessage removes the cached copy of stored and returns it, or nil.
func (in *Inbox) takeCachedMessage(stored *entry) *Entry {
	cached := stored.cached
	if stored.cached = nil; cached != nil {
		in.cachedBytes -= cachedHeaderBytes + len(cached.Payload)
	}
	return cached
}
