package gossip

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
)

// startReporter tells a site's ledger which starts of its devices are running, so that it can detect a cloned identity.
type startReporter struct {
	timer monotonic.PeriodicTimer
	// since is the ledger's time in the last response.
	since ledger.Time
	// cancel is set while a report waits for its response.
	cancel func()
}

func (v *view) reportStarts(now monotonic.Time) {
	reporter := &v.starts
	if reporter.cancel != nil || !reporter.timer.IsDue(now, ledger.StartReportInterval) {
		return
	}
	request := &ledger.Request{FeedWitness: &ledger.FeedWitness{Starts: &ledger.StartReport{Since: reporter.since, Starts: v.server.ListStarts()}}}
	isAnswered := false
	cancel := v.gossip.config.Router.Call(now, v.site, request, func(response *ledger.Response) {
		isAnswered, reporter.cancel, reporter.since = true, nil, response.Time
		v.server.ForgetStarts()
	})
	if !isAnswered {
		reporter.cancel = cancel
	}
}

func (r *startReporter) cancelReport() {
	if r.cancel != nil {
		r.cancel()
	}
}
