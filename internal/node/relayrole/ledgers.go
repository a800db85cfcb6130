package relayrole

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/overlay"
	"github.com/kernwick/kernwick/internal/relay/replication"
)

// ledgerAdapter implements overlay.Leaders and replication.Ledgers, whose packages do not import the ledger.
type ledgerAdapter struct {
	*router.Router
	deviceClocks map[string]*deviceClocks
}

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
	request := &protocol.Request{Operation: &protocol.FeedWitness{Site: key.Site, Epoch: watermark.Epoch, Head: watermark.Head}}
	return a.Call(now, key.Origin, request, func(*protocol.Response) { done() })
}

func (a ledgerAdapter) OpenPositionReporter(site string) relay.PositionReporter {
	return func(now monotonic.Time, member memberset.Index, positions []message.ID, done func(bool)) (cancel func()) {
		request := &protocol.Request{Operation: &protocol.PositionWitness{Member: member, Positions: positions}}
		return a.Call(now, site, request, func(response *protocol.Response) { done(response.Err == nil) })
	}
}

func (a ledgerAdapter) ReportResults(now monotonic.Time, batch *receipt.ResultBatch, done func(isCommitted bool)) (cancel func()) {
	request := &protocol.Request{Operation: (*protocol.ReportResults)(batch)}
	return a.Call(now, batch.Site, request, func(response *protocol.Response) { done(response.Err == nil) })
}

func (a ledgerAdapter) OpenRegistrar(site string) replication.Registrar {
	opened := &registrar{callLedger: a.Call, site: site}
	a.deviceClocks[site] = &opened.clocks
	return opened
}
