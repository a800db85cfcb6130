package daemon

import (
	"context"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// ReportPosition calls engine.Engine.ReportPosition, and waits for the answer.
func (d *Daemon) ReportPosition(ctx context.Context, report wire.Position) (ticket string, err error) {
	type answer struct {
		ticket string
		err    error
	}
	answers := make(chan answer, 1)
	if err := d.runTurn(func(monotonic.Time) {
		d.engine.ReportPosition(report, func(ticket string, err error) { answers <- answer{ticket, err} })
	}); err != nil {
		return "", err
	}
	select {
	case received := <-answers:
		return received.ticket, received.err
	case <-ctx.Done():
		return "", ctx.Err()
	case <-d.done:
		return "", d.Err()
	}
}
