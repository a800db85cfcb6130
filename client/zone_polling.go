package client

import (
	"context"
	"iter"
	"reflect"
	"time"
)

const (
	zonePollInterval = 20 * time.Millisecond
	// zonePollTimeout keeps the age of a yielded answer below 1 s.
	zonePollTimeout = 450 * time.Millisecond
)

// pollChanges yields each change of what read returns, or the result of lapse while no gateway answers.
func pollChanges[T any](ctx context.Context, read func(context.Context) (*T, error), lapse func(latest *T) *T) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		for previous := (*T)(nil); ; sleepUnlessDone(ctx, zonePollInterval) {
			readCtx, cancel := context.WithTimeout(ctx, zonePollTimeout)
			current, err := read(readCtx)
			isLate := readCtx.Err() != nil
			cancel()
			if err != nil && (ctx.Err() != nil || !isLate && !isTransient(err)) {
				yield(nil, err)
				return
			} else if err != nil || isLate {
				current = lapse(previous)
			}
			if !reflect.DeepEqual(previous, current) && !yield(current, nil) {
				return
			}
			previous = current
		}
	}
}

func waitUntilClear(
	ctx context.Context, timeout time.Duration, watch func(context.Context) iter.Seq2[*Clearance, error], read func(context.Context) (*Clearance, error),
) (*Clearance, error) {
	watchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for clearance, err := range watch(watchCtx) {
		if err == nil && clearance.Clear {
			return clearance, nil
		}
	}
	return read(ctx)
}
