package hashpages_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/hashpages"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
)

type countingPages struct {
	pages     map[paging.ID][]byte
	readCount int
}

func newCountingPages() *countingPages { return &countingPages{pages: map[paging.ID][]byte{}} }

func (p *countingPages) PutPage(data []byte) paging.ID {
	id := pagestore.ComputeID(data)
	p.pages[id] = slices.Clone(data)
	return id
}

func (p *countingPages) GetPage(id paging.ID) ([]byte, error) {
	p.readCount++
	if p.pages[id] == nil {
		return nil, pagestore.ErrUnknownPage
	}
	return slices.Clone(p.pages[id]), nil
}

func (*countingPages) PrefetchPage(paging.ID) {}

// restoreIndex returns a copy of index that has only the pages that index lists.
func restoreIndex(t *testing.T, index *hashpages.Index, pages *countingPages) (*hashpages.Index, *countingPages) {
	t.Helper()
	reader, kept := codec.NewReader(index.AppendImage(nil)), newCountingPages()
	for _, id := range index.ListPages() {
		kept.pages[id] = pages.pages[id]
	}
	restored := hashpages.New(kept, 0)
	restored.ReadImage(&reader)
	if err := errors.Join(reader.Finish(), restored.LoadFilters(func(id paging.ID) []byte { return slices.Clone(kept.pages[id]) })); err != nil {
		t.Fatal(err)
	}
	return restored, kept
}

func TestIndexAgreesWithAMap(t *testing.T) {
	for seed := range uint64(20) {
		random, pages := rand.New(rand.NewPCG(seed, 0)), newCountingPages()
		index, hashes := hashpages.New(pages, 2<<(seed%4)), map[uint64]uint64{}
		var live, late []uint64
		for number := range uint64(4000) {
			hashes[number] = random.Uint64()
			if number > 0 && random.IntN(10) == 0 {
				hashes[number] = hashes[random.Uint64N(number)]
			}
			late = append(late, number)
			for len(late) > 0 && random.IntN(20) > 0 {
				position := random.IntN(len(late))
				index.Add(hashes[late[position]], late[position])
				live, late = append(live, late[position]), slices.Delete(late, position, position+1)
			}
			// One number in 50 is never removed.
			for len(live) > 300 {
				position := random.IntN(100)
				if live[position]%50 == 0 {
					position += 200
				}
				if removed := live[position]; removed%50 != 0 {
					index.Remove(hashes[removed], removed)
					live = slices.Delete(live, position, position+1)
				}
			}
			if random.IntN(200) == 0 {
				index, pages = restoreIndex(t, index, pages)
			}
			sought := random.Uint64N(number + 1)
			expected := slices.DeleteFunc(slices.Clone(live), func(other uint64) bool { return hashes[other] != hashes[sought] })
			if actual := index.Find(hashes[sought]); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) || index.Len() != len(live) {
				t.Fatalf("seed %d: Find = %v and Len = %d, expected %v and %d", seed, actual, index.Len(), expected, len(live))
			}
		}
	}
}

func TestDenseNumbersTakeLittleMemoryAndAnAbsentHashRarelyReads(t *testing.T) {
	const count, lookupCount, bucketLength = 1 << 19, 10_000, 128
	random, pages := rand.New(rand.NewPCG(1, 0)), newCountingPages()
	index := hashpages.New(pages, bucketLength)
	for number := range uint64(count) {
		index.Add(random.Uint64(), number)
	}
	for range lookupCount {
		index.Find(random.Uint64())
	}
	if probeCount := lookupCount * count / (2 * bucketLength * bucketLength); pages.readCount > probeCount/300 {
		t.Errorf("%d probes read %d pages, expected at most 1 in 300", probeCount, pages.readCount)
	}
	if index.EstimateMemory() > 4*count {
		t.Errorf("%d numbers take %d bytes, expected at most 4 each", count, index.EstimateMemory())
	}
}

func TestFewSurvivorsDoNotKeepTheirRuns(t *testing.T) {
	const count, retainedCount, survivorInterval = 100_000, 2000, 200
	random, hashes := rand.New(rand.NewPCG(1, 0)), []uint64(nil)
	index := hashpages.New(newCountingPages(), 16)
	for number := range uint64(count) {
		hashes = append(hashes, random.Uint64())
		index.Add(hashes[number], number)
		if old := number - retainedCount; number >= retainedCount && old%survivorInterval != 0 {
			index.Remove(hashes[old], old)
		}
	}
	if pageCount := index.CountPages(); pageCount > 500 {
		t.Errorf("%d numbers keep %d pages, expected at most 500", index.Len(), pageCount)
	}
}

func TestUnreadablePageIsNoAnswer(t *testing.T) {
	pages := newCountingPages()
	index := hashpages.New(pages, 2)
	for number := range uint64(100) {
		index.Add(number<<57, number)
	}
	clear(pages.pages)
	func() {
		defer paging.Recover()
		t.Errorf("Find = %v, expected a panic", index.Find(0))
	}()
	if !errors.Is(index.Err(), pagestore.ErrUnknownPage) {
		t.Errorf("Err = %v, expected %v", index.Err(), pagestore.ErrUnknownPage)
	}
}

// A relay adds 1,024 numbers in one turn, for which closures wait.
func TestBucketsOfAFullRunAreStoredOverManyAdditions(t *testing.T) {
	const bucketCount, batchLength, maxPageCount = 2 * hashpages.MaxBucketLength, 1024, 100
	random, pages := rand.New(rand.NewPCG(1, 0)), newCountingPages()
	index, storedCount := hashpages.New(pages, hashpages.MaxBucketLength), 0
	for number := range uint64(bucketCount * hashpages.MaxBucketLength * 5 / 4) {
		if index.Add(random.Uint64(), number); number%batchLength == 0 {
			if count := len(pages.pages) - storedCount; count > maxPageCount {
				t.Fatalf("%d additions stored %d pages, expected at most %d", batchLength, count, maxPageCount)
			}
			storedCount = len(pages.pages)
		}
	}
	if len(pages.pages) != bucketCount {
		t.Errorf("%d buckets are stored, expected %d", len(pages.pages), bucketCount)
	}
}
