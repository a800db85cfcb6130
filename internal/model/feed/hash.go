package feed

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxHashCount bounds the earlier hashes that a feed remembers.
const maxHashCount = 512

// Hash identifies the records that a feed holds. After a change of epoch, it shows whether a copy is still a prefix of the feed.
// An ID stands for the rest of its header, since no ID names two contents.
type Hash uint64

type hashHistory struct {
	// current is the sum of the hashes of the records, so it does not depend on how the feed got them.
	current Hash
	// earlier ascends by head. Only a feed with pages has it, since another is quick to copy.
	earlier queue.Queue[earlierHash]
	// inherited is earlier as of the last SetEpoch, for subscribers that return later.
	inherited []earlierHash
}

type earlierHash struct {
	epoch message.Epoch
	head  Position
	hash  Hash
}

func (r *Record) computeHash() Hash {
	hash := memberset.Set{uint64(r.Position), uint64(r.Reference)}.Hash(uint64(r.Kind))
	if r.Kind == Lease {
		for _, encoded := range r.Lease.appendTo(nil) {
			hash = 131*hash + uint64(encoded)
		}
	}
	if r.Kind == Publish {
		for _, character := range []byte(r.Header.Sender) {
			hash = 131*hash + uint64(character)
		}
		hash = r.Targets.Hash(memberset.Set{uint64(r.Header.Epoch), r.Header.Sequence}.Hash(hash))
	}
	return Hash(memberset.Set{0, 0}.Hash(hash))
}

func (f *Feed) recordHash() {
	if !f.HasPages() {
		return
	}
	if f.hashes.earlier.Len() == maxHashCount {
		f.hashes.earlier.Drop(1)
	}
	f.hashes.earlier.Push(earlierHash{epoch: f.Base.Epoch, head: f.head, hash: f.hashes.current})
}

// SetEpoch continues the feed in another epoch.
func (f *Feed) SetEpoch(epoch message.Epoch) {
	f.recordHash()
	f.hashes.inherited = slices.Clone(f.hashes.earlier.Items())
	f.Base.Epoch = epoch
}

// GetHash returns the hash of the present records.
func (f *Feed) GetHash() Hash { return f.hashes.current }

// FindHash returns the hash that the feed had with epoch and head, shortly before its last SetEpoch, or 0.
func (f *Feed) FindHash(epoch message.Epoch, head Position) Hash {
	for _, earlier := range f.hashes.inherited {
		if earlier.epoch == epoch && earlier.head == head {
			return earlier.hash
		}
	}
	return 0
}
