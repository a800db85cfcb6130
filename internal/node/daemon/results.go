package daemon

import (
	"cmp"
	"context"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// ReportResult calls inbox.Inbox.ReportResult, and waits until result is durable.
func (d *Daemon) ReportResult(ctx context.Context, result receipt.Result) error {
	var argumentErr error
	durable := make(chan struct{})
	err := d.runTurn(func(now monotonic.Time) {
		argumentErr = d.engine.Inbox().ReportResult(now, result, func() { close(durable) })
	})
	if err := cmp.Or(err, argumentErr); err != nil {
		return err
	}
	select {
	case <-durable:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-d.done:
		return d.Err()
	}
}
