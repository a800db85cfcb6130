package hashpages

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// ListPages returns the pages that the index may read, and the filters that its last image names.
func (x *Index) ListPages() (ids []paging.ID) {
	for _, r := range x.runs {
		ids = append(ids, r.pageIDs[r.dissolvedCount:]...)
		if r.filterID != (paging.ID{}) {
			ids = append(ids, r.filterID)
		}
	}
	return ids
}

// CountPages returns at least the length of ListPages.
func (x *Index) CountPages() (count int) {
	for _, r := range x.runs {
		count += len(r.pageIDs) - r.dissolvedCount + 1
	}
	return count
}

// AppendImage puts each changed filter in the store, and appends what ReadImage needs besides the pages of ListPages.
func (x *Index) AppendImage(buffer []byte) []byte {
	buffer = slices.Grow(buffer, entryBytes*x.bufferedCount+len(x.runs)*x.countBuckets()*(len(paging.ID{})+2))
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, x.bucketLength), x.nextStart), len(x.runs))
	for _, r := range x.runs {
		if r.filter != nil && r.filterID == (paging.ID{}) {
			r.filterID = x.store.PutPage(r.filter)
		}
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, r.start), r.count), len(r.pageIDs))
		for _, id := range r.pageIDs {
			buffer = append(buffer, id[:]...)
		}
		buffer = appendWordList(append(codec.AppendUint(buffer, r.dissolvedCount), r.filterID[:]...), r.removed)
		for bucket := len(r.pageIDs); bucket < len(r.buckets); bucket++ {
			buffer = appendWordList(buffer, r.buckets[bucket])
		}
	}
	buffer = codec.AppendUint(buffer, len(x.overflow))
	for _, key := range slices.Sorted(maps.Keys(x.overflow)) {
		buffer = appendWordList(codec.AppendUint(buffer, key), x.overflow[key])
	}
	return buffer
}

func appendWordList(buffer []byte, words []uint64) []byte {
	return appendWords(codec.AppendUint(buffer, entryBytes*len(words)), words)
}

// readWordList returns nil for an empty list.
func readWordList(reader *codec.Reader) (words []uint64) {
	data := reader.Bytes()
	for words = slices.Grow(words, len(data)/entryBytes); len(data) >= entryBytes; data = data[entryBytes:] {
		words = append(words, binary.LittleEndian.Uint64(data))
	}
	return words
}

func readPageID(reader *codec.Reader) (id paging.ID) {
	copy(id[:], reader.Fixed(len(id)))
	return id
}

// ReadImage fills an empty index, which is usable after LoadFilters. Neither uses the store, so any goroutine may call them.
func (x *Index) ReadImage(reader *codec.Reader) {
	x.SetBucketLength(int(reader.Bounded(MaxBucketLength)))
	x.nextStart = reader.Uint()
	x.runs = codec.ReadList(reader, func(reader *codec.Reader) *run {
		r := &run{start: reader.Uint(), count: int(reader.Bounded(uint64(x.getRunLength()))), pageIDs: codec.ReadList(reader, readPageID)}
		r.dissolvedCount, r.filterID, r.removed = int(reader.Bounded(uint64(len(r.pageIDs)))), readPageID(reader), readWordList(reader)
		if len(r.pageIDs) < x.countBuckets() {
			r.buckets = make([][]uint64, x.countBuckets())
		}
		for bucket := len(r.pageIDs); bucket < len(r.buckets); bucket++ {
			r.buckets[bucket] = readWordList(reader)
			x.bufferedCount += len(r.buckets[bucket])
		}
		x.runCount += r.count
		return r
	})
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		key := reader.Uint()
		x.overflow[key] = readWordList(reader)
		x.overflowCount += len(x.overflow[key])
	}
}

// LoadFilters retains the results of readPage, which returns nil for a page that it cannot read. The index is then unusable.
func (x *Index) LoadFilters(readPage func(paging.ID) []byte) error {
	for _, r := range x.runs {
		if len(r.pageIDs) == 0 {
			continue
		}
		if r.filter = readPage(r.filterID); len(r.filter)%blockBytes != 0 {
			return fmt.Errorf("filter %x has %d bytes, expected a multiple of %d", r.filterID, len(r.filter), blockBytes)
		}
	}
	return nil
}
