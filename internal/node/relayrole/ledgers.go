package relayrole

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/overlay"
	"github.com/kernwick/kernwick/internal/relay/replication"
)

// ledgerAdapter implements overlay.Leaders and replication.Ledgers, whose packages do not import the ledger.
type ledgerAdapter struct{ *router.Router }

func (a ledgerAdapter) FindLeader(now monotonic.Time, site string) overlay.Upstream {
	leader := a.Router.FindLeader(now, site)
	return overlay.Upstream{IsLocal: leader.Replica != nil, Link: leader.Link, Term: leader.Term}
}

func (a ledgerAdapter) FindHosted(site string) replication.HostedLedger {
	if replica := a.FindReplica(site); replica != nil {
		return replica
	}
	return nil
}

func (a ledgerAdapter) ReportWatermark(now monotonic.Time, key wire.FeedKey, watermark wire.Watermark, done func()) (cancel func()) {
	request := &ledger.Request{Operation: &ledger.FeedWitness{Site: key.Site, Epoch: watermark.Epoch, Head: watermark.Head}}
	return a.Call(now, key.Origin, request, func(*ledger.Response) { done() })
}

func (a ledgerAdapter) OpenRegistrar(site string) replication.Registrar {
	return &registrar{router: a.Router, site: site}
}

// registrar implements replication.Registrar. From its reports the ledger detects a cloned identity.
type registrar struct {
	router *router.Router
	site   string
	timer  monotonic.PeriodicTimer
	// since is the ledger's time in the last response to a report.
	since      ledger.Time
	duplicates memberset.Set
	// cancelReport is set while a report waits for its response.
	cancelReport func()
}

func (r *registrar) Register(now monotonic.Time, member memberset.Index, request wire.Register, capabilities *identity.Capabilities,
	resolved []message.ID, respond func(wire.Registered),
) (cancel func()) {
	register := &ledger.Register{Member: member, Nonce: request.Nonce, Expected: request.Expected, Capabilities: *capabilities, Resolved: resolved}
	return r.router.Call(now, r.site, &ledger.Request{Operation: register}, func(response *ledger.Response) {
		if response.Registered != nil {
			respond(*response.Registered)
		} else if err := response.Err; err != nil && (err.Code == ledger.Unavailable || err.Code == ledger.Overloaded) {
			// A rejection makes the device repeat its request.
			respond(wire.Registered{Incarnation: request.Expected})
		}
	})
}

func (r *registrar) ReportStarts(now monotonic.Time, server *relay.Server) {
	if r.cancelReport != nil || !r.timer.IsDue(now, ledger.StartReportInterval) {
		return
	}
	request := &ledger.Request{Operation: &ledger.FeedWitness{Starts: &ledger.StartReport{Since: r.since, Starts: server.ListStarts()}}}
	isAnswered := false
	cancel := r.router.Call(now, r.site, request, func(response *ledger.Response) {
		isAnswered, r.cancelReport, r.since = true, nil, response.Time
		server.ForgetStarts()
		if response.Err == nil {
			r.duplicates = response.Duplicates
		}
	})
	if !isAnswered {
		r.cancelReport = cancel
	}
}

func (r *registrar) IsDuplicate(member memberset.Index) bool { return r.duplicates.Contains(member) }

func (r *registrar) Close() {
	if r.cancelReport != nil {
		r.cancelReport()
	}
}
