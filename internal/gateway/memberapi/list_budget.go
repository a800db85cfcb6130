package memberapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// MaxListBytes bounds the memory of the member lists that a gateway builds or sends. One larger list is served alone.
	MaxListBytes = 64 << 20
	// bytesPerMember is what a member takes in the ledger's answer, the API's type and its JSON together.
	bytesPerMember = 700
	// MaxListWait bounds the wait for that memory.
	MaxListWait = 20 * time.Second
	// maxUnreservedCount is the length of a list that needs no reservation. It covers the gateways of a fleet, which commands list.
	maxUnreservedCount = 256
	// maxConcurrentSelectorBytes is the length of a selector that takes about 0.3 ms to parse.
	maxConcurrentSelectorBytes = 4 << 10
)

// BoundListLength returns an upper bound of the members of sites that selector selects.
func BoundListLength(sites []*roster.Roster, selector *labelselector.Selector) (memberCount int) {
	names, classes := selector.ListValues(roster.NameKey), selector.ListValues(roster.ClassKey)
	slices.Sort(names)
	slices.Sort(classes)
	allowsValue := func(values []string, value string) bool {
		_, isFound := slices.BinarySearch(values, value)
		return values == nil || isFound
	}
	for _, site := range sites {
		for index := range site.Members {
			if member := &site.Members[index]; allowsValue(names, member.Name) && allowsValue(classes, member.Class) {
				memberCount++
			}
		}
	}
	return memberCount
}

// ListBudget admits member lists in the order of their requests. The zero value is ready to use.
type ListBudget struct {
	once  sync.Once
	bytes *semaphore.Weighted
	// parseMutex is held while a long selector is parsed.
	parseMutex sync.Mutex
}

// ParseSelector parses long selectors one at a time, so that their goroutines cannot keep the processors from the node's turns.
func (b *ListBudget) ParseSelector(text string) (*labelselector.Selector, error) {
	if len(text) > maxConcurrentSelectorBytes {
		b.parseMutex.Lock()
		defer b.parseMutex.Unlock()
	}
	return labelselector.Parse(text)
}

// ListReservation is the share of one list.
type ListReservation struct {
	budget *ListBudget
	bytes  int64
}

// ReserveList waits for the memory of a list of at most memberCount members. It fails after MaxListWait, or when ctx is done.
func (b *ListBudget) ReserveList(ctx context.Context, memberCount int) (*ListReservation, error) {
	b.once.Do(func() { b.bytes = semaphore.NewWeighted(MaxListBytes) })
	if memberCount <= maxUnreservedCount {
		return &ListReservation{budget: b}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, MaxListWait)
	defer cancel()
	reservation := &ListReservation{budget: b, bytes: min(int64(memberCount)*bytesPerMember, MaxListBytes)}
	if err := b.bytes.Acquire(ctx, reservation.bytes); err != nil {
		return nil, err
	}
	return reservation, nil
}

// ShrinkTo releases all but remainingBytes.
func (r *ListReservation) ShrinkTo(remainingBytes int) {
	releasedBytes := max(r.bytes-int64(remainingBytes), 0)
	r.bytes -= releasedBytes
	r.budget.bytes.Release(releasedBytes)
}
