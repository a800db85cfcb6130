package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
)

// maxForwardedReadCount bounds the audit queries that wait for other voters.
const maxForwardedReadCount = 64

// AuditQuery reads a page of one voter's audit log. Any replica, leader or not, passes it on to that voter.
type AuditQuery struct {
	Voter string
	Query audit.Query
	// IncludeReplacements asks for the Health.Replacements of the replica that gets the request. They need no quorum.
	IncludeReplacements bool `cbor:",omitempty"`
}

// auditExchange is a forwarded query, or its answer. An answer without a page means that the voter is busy.
type auditExchange struct {
	ID    uint64
	Query *audit.Query
	Page  *audit.Page
}

func (r *Replica) openAuditLog() {
	config := &r.config
	r.forwardedReads = map[uint64]*call{}
	r.auditLog = audit.NewLog(audit.Config{
		FS: config.FS, Submit: config.Submit, WallTime: config.WallTime, Logger: config.Logger,
		Retention: config.Limits.AuditRetention, MaxBytes: int64(config.Limits.MaxAuditBytes),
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

func (m machine) handleAuditEvent(event *audit.Event) { m.auditLog.Append(event) }

// readAuditLog leaves the timeout to the caller, since messages between voters may be lost.
func (r *Replica) readAuditLog(request *AuditQuery, c *call) {
	if respond := c.respond; request.IncludeReplacements {
		c.respond = func(response *Response) {
			if response.Err == nil {
				response.Health = &Health{Replacements: r.listReplacementsWithoutQuorum()}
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
		r.forwardedReads[id], c.release = c, func() { delete(r.forwardedReads, id) }
		r.sendAuditExchange(request.Voter, &auditExchange{ID: id, Query: &request.Query})
	}
}

func (r *Replica) readOwnAuditLog(query audit.Query, done func(*audit.Page)) {
	if r.auditLog.Read(query, done) != nil {
		done(nil)
	}
}

func answerAuditQuery(c *call, page *audit.Page) {
	if page == nil {
		c.sendError(newError(Overloaded, "", audit.ErrBusy))
		return
	}
	c.sendResponse(&Response{Audit: page})
}

func (r *Replica) sendAuditExchange(voter string, exchange *auditExchange) {
	r.config.Host.SendToVoter(voter, true, append([]byte{auditMessage}, encodeCBOR(exchange)...))
}

func (r *Replica) handleAuditExchange(from string, data []byte) error {
	exchange, err := decodeCBOR[auditExchange](data)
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
