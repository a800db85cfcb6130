package memberapi

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MaxListBytes bounds the memory of the member lists that a gateway builds or sends. One larger list is served alone.
	MaxListBytes = 64 << 20
	// bytesPerMember is what a member takes in the ledger's answer, the API's type and its JSON together.
	bytesPerMember = 700
	// MaxListWait bounds the wait for that memory.
	MaxListWait = 20 * time.Second
)

// ListBudget admits member lists in the order of their requests. The zero value is ready to use.
type ListBudget struct {
	once  sync.Once
	bytes *semaphore.Weighted
}

// ListReservation is the share of one list.
type ListReservation struct {
	budget *ListBudget
	bytes  int64
}

// ReserveList waits for the memory of a list of at most memberCount members. It fails after MaxListWait, or when ctx is done.
func (b *ListBudget) ReserveList(ctx context.Context, memberCount int) (*ListReservation, error) {
	b.once.Do(func() { b.bytes = semaphore.NewWeighted(MaxListBytes) })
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
