package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// maxForwardedReadCount bounds the audit queries that wait for other voters.
const maxForwardedReadCount = 64

// auditExchange is a forwarded query, or its answer. An answer without a page means that the voter is busy.
type auditExchange struct {
	ID    uint64
	Query *audit.Query
	Page  *audit.Page
}

func (r *Replica) openAuditLog() {
	config := &r.config
	r.forwardedReads = map[uint64]*protocol.Call{}
	r.auditLog = audit.NewLog(audit.Config{
		FS: store.WithoutReserve(config.FS), Submit: config.Submit, WallTime: config.WallTime, Logger: config.Logger,
		Retention: config.Limits.AuditRetention, MaxBytes: int64(config.Limits.MaxAuditBytes),
		ListLosses: func() []audit.Loss { return r.state.Losses },
	})
	r.auditLog.StartCopying(audit.CopyConfig{
		GetHead: func() audit.Position { return r.state.AuditHead },
		ListSources: func() []string {
			return slices.DeleteFunc(r.Voters(), func(name string) bool { return name == config.Self })
		},
		MayHaveFailed: func(now monotonic.Time, voter string) bool { return r.group.MayHaveFailed(now, voter) },
		SendQuery: func(voter string, id uint64, query audit.Query) {
			r.sendAuditExchange(voter, &auditExchange{ID: id, Query: &query})
		},
	})
}

// countMissingAuditEvents is 0 once this voter has copied the audit history that the reachable voters hold.
func (r *Replica) countMissingAuditEvents() uint64 { return r.auditLog.CountMissingEvents() }

func (m machine) HandleAuditEvent(event *audit.Event) { m.auditLog.Append(event) }

// readAuditLog leaves the timeout to the caller, since messages between voters may be lost.
func (r *Replica) readAuditLog(request *protocol.AuditQuery, c *protocol.Call) {
	if respond := c.Respond; request.IncludeReplacements {
		c.Respond = func(response *protocol.Response) {
			if response.Err == nil {
				response.Health = &protocol.Health{Replacements: r.listReplacementsWithoutQuorum()}
			}
			respond(response)
		}
	}
	switch {
	case request.Voter == r.config.Self:
		r.readOwnAuditLog(request.Query, func(page *audit.Page) { answerAuditQuery(c, page) })
	case len(r.forwardedReads) >= maxForwardedReadCount:
		answerAuditQuery(c, nil)
	default:
		id := r.config.Random.Uint64()
		r.forwardedReads[id], c.Release = c, func() { delete(r.forwardedReads, id) }
		r.sendAuditExchange(request.Voter, &auditExchange{ID: id, Query: &request.Query})
	}
}

func (r *Replica) readOwnAuditLog(query audit.Query, done func(*audit.Page)) {
	if r.auditLog.Read(query, done) != nil {
		done(nil)
	}
}

func answerAuditQuery(c *protocol.Call, page *audit.Page) {
	if page == nil {
		c.SendError(protocol.NewError(protocol.Overloaded, "", audit.ErrBusy))
		return
	}
	c.SendResponse(&protocol.Response{Audit: page})
}

func (r *Replica) sendAuditExchange(voter string, exchange *auditExchange) {
	r.config.Host.SendToVoter(voter, true, append([]byte{protocol.AuditMessage}, protocol.EncodeCBOR(exchange)...))
}

func (r *Replica) handleAuditExchange(from string, data []byte) error {
	exchange, err := protocol.DecodeCBOR[auditExchange](data)
	if err != nil {
		return err
	}
	if exchange.Query != nil {
		r.readOwnAuditLog(*exchange.Query, func(page *audit.Page) { r.sendAuditExchange(from, &auditExchange{ID: exchange.ID, Page: page}) })
	} else if waiting := r.forwardedReads[exchange.ID]; waiting != nil {
		answerAuditQuery(waiting, exchange.Page)
	} else {
		r.auditLog.HandlePage(from, exchange.ID, exchange.Page)
	}
	return nil
}
