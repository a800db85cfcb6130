package payload

import "github.com/kernwick/kernwick/internal/base/queue"

// minCostBytes is the least that an extent counts as. It bounds the number of blobs that the cache keeps from being compact.
const minCostBytes = 4 << 10

// cache bounds the memory of closed extents that keep their data. It evicts in
// insertion order: peers read a payload soon after it arrives, and a hit then costs no bookkeeping.
type cache struct {
	limitBytes, usedBytes int
	entries               queue.Queue[cacheEntry]
}

type cacheEntry struct {
	blob      *Blob
	extent    *extent
	costBytes int
}

func (c *cache) addExtent(owner *Blob, cached *extent) {
	added := cacheEntry{owner, cached, max(cap(cached.data), minCostBytes)}
	c.entries.Push(added)
	c.usedBytes += added.costBytes
	for c.usedBytes > c.limitBytes {
		oldest := c.entries.Pop()
		oldest.extent.data, c.usedBytes = nil, c.usedBytes-oldest.costBytes
		if oldest.blob != owner {
			oldest.blob.compactIfIdle()
		}
	}
}

// buffers is what a table without a cache reuses, so that streaming allocates nothing.
type buffers struct {
	// free holds at most maxOpenExtents empty blocks.
	free [][]byte
	// body is the record of the last extent that was read. Readers of small pieces ask for it again.
	body       []byte
	bodyExtent *extent
}

// allocateBuffer returns an empty buffer for an open extent of up to size bytes.
func (t *Table) allocateBuffer(size uint32) []byte {
	if t.cache.limitBytes > 0 {
		return make([]byte, 0, size)
	}
	last := len(t.buffers.free) - 1
	if last < 0 {
		return make([]byte, 0, t.blockBytes)
	}
	buffer := t.buffers.free[last]
	t.buffers.free = t.buffers.free[:last]
	return buffer
}

// retainBuffer caches or recycles the data of an extent that was just closed.
func (t *Table) retainBuffer(owner *Blob, closed *extent) {
	if t.cache.limitBytes > 0 {
		t.cache.addExtent(owner, closed)
		return
	}
	if len(t.buffers.free) < maxOpenExtents {
		t.buffers.free = append(t.buffers.free, closed.data[:0])
	}
	closed.data = nil
}

// loadExtent reads the bytes of a closed extent from the log.
func (t *Table) loadExtent(owner *Blob, stored *extent) ([]byte, error) {
	if t.buffers.bodyExtent == stored {
		return stored.trimPrefix(t.buffers.body), nil
	}
	t.buffers.bodyExtent = nil
	body, err := t.log.Read(stored.record, t.buffers.body)
	if err != nil {
		return nil, err
	}
	data := stored.trimPrefix(body)
	if t.cache.limitBytes > 0 {
		stored.data = data
		t.cache.addExtent(owner, stored)
	} else {
		t.buffers.body, t.buffers.bodyExtent = body, stored
	}
	return data, nil
}
