// Package hashpages finds numbers by a hash, with under 2 bytes of memory for each. See journal/decisions/long-retention.md.
//
// The numbers are distinct, and mostly added in ascending order. A run has one range of them, in buckets by hash. Once
// a later run has begun, its buckets move to immutable pages, and a Bloom filter stays in memory. No page is ever rewritten.
package hashpages

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
)

const (
	// offsetBits is the low part of an entry, which has the distance of its number from the start of the run. The rest is from the hash.
	offsetBits = 20
	offsetMask = 1<<offsetBits - 1
	entryBytes = 8
	// MaxBucketLength gives pages of 4 KiB, and runs of 524,288 numbers.
	MaxBucketLength = 512
	// sparseDivisor is the inverse of the share of its numbers below which a run takes more memory than the overflow would.
	sparseDivisor = 32
	// movedEntryCount is the mean number of entries that one Add stores or dissolves, so that a batch of them occupies the core only briefly.
	movedEntryCount = 32
	// overflowEntryBytes approximates the memory of one number in Index.overflow.
	overflowEntryBytes = 64
)

// Index is not safe for concurrent use. A method that reads a page panics with a paging.ReadError if it cannot.
type Index struct {
	store paging.Store
	// bucketLength is a power of two, and the mean number of entries in a bucket of a full run.
	bucketLength int
	// runs ascend by start. nextStart is the end of the last run that was created.
	runs      []*run
	nextStart uint64
	// overflow has the numbers that arrived after their bucket was stored, or outlived their run, by the hash part of an entry.
	overflow      map[uint64][]uint64
	overflowCount int
	// runCount counts the numbers in runs, and bufferedCount those of them that are in memory.
	runCount, bufferedCount int
	err                     error
}

type run struct {
	start uint64
	// buckets has the entries of the buckets that are not stored, which are those from len(pageIDs) on. It is nil once all are.
	buckets [][]uint64
	pageIDs []paging.ID
	// dissolvedCount is the number of stored buckets, from the first, whose numbers have moved to the overflow.
	dissolvedCount int
	// filter covers the stored buckets. filterID is zero unless it names the page with its present content.
	filter   filter
	filterID paging.ID
	// removed is nil, or has a bit for each offset whose stored entry is obsolete.
	removed []uint64
	count   int
}

// New returns an empty index. bucketLength is rounded down to a power of two from 2 to MaxBucketLength.
func New(store paging.Store, bucketLength int) *Index {
	x := &Index{store: store, overflow: map[uint64][]uint64{}}
	x.SetBucketLength(bucketLength)
	return x
}

// SetBucketLength has no effect once a number has been added.
func (x *Index) SetBucketLength(bucketLength int) {
	if x.nextStart == 0 {
		x.bucketLength = 1 << (bits.Len(uint(min(max(bucketLength, 2), MaxBucketLength))) - 1)
	}
}

func (x *Index) countBuckets() int { return 2 * x.bucketLength }

func (x *Index) getRunLength() int { return x.countBuckets() * x.bucketLength }

func (x *Index) getBucket(hash uint64) int {
	bucket, _ := bits.Mul64(hash, uint64(x.countBuckets()))
	return int(bucket)
}

// Err returns the last paging.ReadError, or nil.
func (x *Index) Err() error { return x.err }

// Len returns the count of numbers.
func (x *Index) Len() int { return x.runCount + x.overflowCount }

// EstimateMemory returns the bytes that the index takes, including those with which its store locates the pages.
func (x *Index) EstimateMemory() (totalBytes int) {
	const bucketBytes, pageBytes = 24, 150
	for _, r := range x.runs {
		totalBytes += len(r.filter) + 8*len(r.removed) + bucketBytes*len(r.buckets) + pageBytes*len(r.pageIDs)
	}
	return totalBytes + 2*entryBytes*x.bufferedCount + overflowEntryBytes*x.overflowCount
}

// findRun returns the index of the run whose range has number, and whether that exists.
func (x *Index) findRun(number uint64) (index int, found bool) {
	start := number &^ uint64(x.getRunLength()-1)
	return slices.BinarySearchFunc(x.runs, start, func(r *run, target uint64) int { return cmp.Compare(r.start, target) })
}

// Add requires a number that was never added. It stores or reads at most one bucket.
func (x *Index) Add(hash, number uint64) {
	if number >= x.nextStart {
		start := number &^ uint64(x.getRunLength()-1)
		x.runs, x.nextStart = append(x.runs, &run{start: start, buckets: make([][]uint64, x.countBuckets())}), start+uint64(x.getRunLength())
	}
	if index, found := x.findRun(number); found && x.getBucket(hash) >= len(x.runs[index].pageIDs) {
		r, bucket := x.runs[index], x.getBucket(hash)
		r.buckets[bucket] = append(r.buckets[bucket], hash&^offsetMask|(number-r.start))
		r.count, x.runCount, x.bufferedCount = r.count+1, x.runCount+1, x.bufferedCount+1
	} else {
		x.addOverflow(hash, number)
	}
	// The hash selects the additions that do further work, since the numbers may have any stride.
	if hash>>offsetBits%uint64(max(x.bucketLength/movedEntryCount, 1)) != 0 {
		return
	}
	// A run waits for late numbers during an eighth of the next one.
	if index, _ := x.findRun(number - min(number, uint64(x.getRunLength()/8))); index > 0 {
		x.advanceRuns(index)
	}
}

func (x *Index) addOverflow(hash, number uint64) {
	x.overflow[hash&^offsetMask] = append(x.overflow[hash&^offsetMask], number)
	x.overflowCount++
}

// advanceRuns stores a bucket of one of the first count runs, or else dissolves one if they are mostly obsolete.
func (x *Index) advanceRuns(count int) {
	first := count
	for first > 0 && x.runs[first-1].buckets != nil {
		first--
	}
	if first < count {
		x.storeBucket(x.runs[first])
		return
	}
	// Numbers that are removed in order leave one sparse run, which is about to be empty.
	if (count-2)*x.getRunLength() <= 2*x.runCount {
		return
	}
	for index, r := range x.runs[:count] {
		if r.buckets == nil && r.count*sparseDivisor <= x.getRunLength() {
			x.dissolveBucket(index)
			return
		}
	}
}

func (x *Index) storeBucket(r *run) {
	if r.filter == nil {
		r.filter = newFilter(x.getRunLength())
	}
	entries := r.buckets[len(r.pageIDs)]
	for _, entry := range entries {
		r.filter.addProbe(newProbe(entry &^ offsetMask))
	}
	r.buckets[len(r.pageIDs)], r.filterID, x.bufferedCount = nil, paging.ID{}, x.bufferedCount-len(entries)
	// The first byte keeps the page of an empty bucket from being empty.
	r.pageIDs = append(r.pageIDs, x.store.PutPage(appendWords([]byte{0}, entries)))
	if len(r.pageIDs) == len(r.buckets) {
		r.buckets = nil
	}
}

func (x *Index) dissolveBucket(index int) {
	r := x.runs[index]
	for data := x.readBucket(r, r.dissolvedCount); len(data) >= entryBytes; data = data[entryBytes:] {
		if entry := binary.LittleEndian.Uint64(data); !r.isRemoved(entry & offsetMask) {
			x.addOverflow(entry, r.start+entry&offsetMask)
			r.count, x.runCount = r.count-1, x.runCount-1
		}
	}
	r.dissolvedCount++
	if r.count == 0 {
		x.runs = slices.Delete(x.runs, index, index+1)
	}
}

func (x *Index) readBucket(r *run, bucket int) []byte {
	data, err := x.store.GetPage(r.pageIDs[bucket])
	if err != nil {
		x.err = &paging.ReadError{ID: r.pageIDs[bucket], Cause: err}
		panic(x.err)
	}
	return data[min(1, len(data)):]
}

func (r *run) isRemoved(offset uint64) bool {
	return offset/64 < uint64(len(r.removed)) && r.removed[offset/64]&(1<<(offset%64)) != 0
}

// Remove requires the arguments of an earlier Add. It reads no page.
func (x *Index) Remove(hash, number uint64) {
	key := hash &^ offsetMask
	if position := slices.Index(x.overflow[key], number); position >= 0 {
		x.overflowCount--
		if x.overflow[key] = slices.Delete(x.overflow[key], position, position+1); len(x.overflow[key]) == 0 {
			delete(x.overflow, key)
		}
		return
	}
	index, found := x.findRun(number)
	if !found {
		return
	}
	r, bucket := x.runs[index], x.getBucket(hash)
	if offset := number - r.start; bucket >= len(r.pageIDs) {
		r.buckets[bucket] = slices.DeleteFunc(r.buckets[bucket], func(entry uint64) bool { return entry == key|offset })
		x.bufferedCount--
	} else {
		if r.removed == nil {
			r.removed = make([]uint64, (x.getRunLength()+63)/64)
		}
		r.removed[offset/64] |= 1 << (offset % 64)
	}
	r.count, x.runCount = r.count-1, x.runCount-1
	if r.count == 0 && (len(r.pageIDs) > 0 || index < len(x.runs)-1) {
		x.runs = slices.Delete(x.runs, index, index+1)
	}
}

// Find returns each number that was added with hash, and rarely one with a hash that differs in its low 20 bits.
// For an absent hash, it reads one page for about 500 runs.
func (x *Index) Find(hash uint64) (numbers []uint64) {
	key, bucket := hash&^offsetMask, x.getBucket(hash)
	numbers, sought := slices.Clone(x.overflow[key]), newProbe(key)
	for _, r := range x.runs {
		switch {
		case bucket >= len(r.pageIDs):
			for _, entry := range r.buckets[bucket] {
				if entry&^offsetMask == key {
					numbers = append(numbers, r.start+entry&offsetMask)
				}
			}
		case bucket >= r.dissolvedCount && r.filter.mayContain(sought):
			for data := x.readBucket(r, bucket); len(data) >= entryBytes; data = data[entryBytes:] {
				if entry := binary.LittleEndian.Uint64(data); entry&^offsetMask == key && !r.isRemoved(entry&offsetMask) {
					numbers = append(numbers, r.start+entry&offsetMask)
				}
			}
		}
	}
	return numbers
}

func appendWords(buffer []byte, words []uint64) []byte {
	buffer = slices.Grow(buffer, entryBytes*len(words))
	for _, word := range words {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}
