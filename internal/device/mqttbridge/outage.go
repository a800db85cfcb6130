package mqttbridge

import (
	"context"
	"errors"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
)

// outageReporter reports a stall for the next entry of each sender while the bridge cannot connect to the broker.
type outageReporter struct {
	node *local.Client
	// result is nil unless reports have started. It gets the error that has ended them.
	result chan error
	cancel context.CancelFunc
}

// startReports makes the reports run until stopReports. It returns kernwick.ErrReplaced if another program has ended them.
func (o *outageReporter) startReports(ctx context.Context, cause error) error {
	if o.result != nil && len(o.result) == 0 {
		return nil
	}
	if err := o.stopReports(); errors.Is(err, kernwick.ErrReplaced) {
		return err
	}
	ctx, o.cancel = context.WithCancel(context.WithoutCancel(ctx))
	result := make(chan error, 1)
	o.result = result
	go func() { result <- o.reportEntries(ctx, "MQTT bridge: cannot connect to "+cause.Error()) }()
	return nil
}

// stopReports returns the error that has ended the reports, or nil if none have started.
func (o *outageReporter) stopReports() (err error) {
	if o.result != nil {
		o.cancel()
		err, o.result = <-o.result, nil
	}
	return err
}

func (o *outageReporter) reportEntries(ctx context.Context, detail string) error {
	committed, _, err := o.node.GetCommitted(ctx)
	if err != nil {
		return err
	}
	stream, err := o.node.SubscribeOnePerSender(ctx, committed)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		entry, err := stream.Next()
		if err != nil {
			return err
		}
		// A notice that is no stored entry takes no stall. The stream shows a failure of the node.
		_ = o.node.ReportStall(ctx, entry.ID, detail)
	}
}
