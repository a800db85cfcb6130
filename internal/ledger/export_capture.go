package ledger

import (
	"bytes"
	"cmp"
	"io"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
)

// Capture is a ledger's state at one instant, which a job can export while the ledger continues.
type Capture struct {
	view   *fsm.SnapshotView
	pages  *pagestore.View
	config fsm.Config
	audit  audit.Config
}

// CaptureState calls done, possibly before it returns, with a state that has everything that was committed before now.
// From the call on, the Host must keep each payload that the replica releases.
func (r *Replica) CaptureState(now monotonic.Time, done func(*Capture, *protocol.Error)) {
	if !r.IsLeader() {
		done(nil, r.newNotLeaderError())
		return
	}
	r.readLinearizably(now, func(err *protocol.Error) { done(nil, err) }, func(monotonic.Time) {
		if r.IsCountingReferences() {
			done(nil, protocol.Errorf(protocol.Unavailable, "site", "leader %s is still checking its payloads after a restart", r.config.Self))
			return
		}
		if r.HasUnfinishedRemoval() {
			done(nil, protocol.Errorf(protocol.Unavailable, "site", "leader %s is still recording the removal of a member", r.config.Self))
			return
		}
		captured := &Capture{
			view: r.state.CaptureSnapshot(), config: r.getStateConfig(), audit: audit.Config{FS: r.config.FS, Logger: r.config.Logger},
		}
		captured.pages = r.pages.NewView(false)
		captured.config.Observer, captured.config.Pages = fsm.SilentObserver{}, capturedPages{captured.pages}
		r.auditLog.Flush(func(monotonic.Time) {
			if r.auditLog.GetUsage().IsFailing || r.countMissingAuditEvents() > 0 {
				captured.Close()
				done(nil, protocol.Errorf(protocol.Unavailable, "site", "leader %s cannot write its audit log, or is still copying it", r.config.Self))
				return
			}
			done(captured, nil)
		})
	})
}

// WriteExport writes all but the payloads. It blocks, and any goroutine may call it.
func (c *Capture) WriteExport(output io.Writer) error {
	// The round trip gives the job a state of its own, whose caches the core does not use.
	var snapshot bytes.Buffer
	if err := c.view.WriteSnapshot(&snapshot); err != nil {
		return err
	}
	restored, err := fsm.RestoreState(&snapshot, c.config, c.pages, &messages.View{})
	if err != nil {
		return err
	}
	truncationBytes, err := audit.ReadTruncationBytes(c.audit)
	if err != nil {
		return err
	}
	writer := export.NewWriter(output)
	exported := fsm.Exporter{State: restored.FinishRestore(), WriteRecord: func(record export.Record) {
		if header, isHeader := record.(*export.Header); isHeader {
			header.AuditTruncationBytes = truncationBytes
		}
		writer.WriteRecord(record)
	}}
	if err := exported.WriteState(); err != nil {
		return err
	}
	err = audit.VisitEncodedEvents(c.audit, exported.AuditHead, func(encoded []byte) { writer.WriteRecord(&export.AuditEvent{Encoded: encoded}) })
	return cmp.Or(err, writer.Finish())
}

// Close must run in the core, once.
func (c *Capture) Close() { c.pages.Close() }

// capturedPages implements paging.Store for a state that is only read.
type capturedPages struct{ view *pagestore.View }

func (p capturedPages) GetPage(id paging.ID) ([]byte, error) { return p.view.ReadPage(id, nil) }
func (capturedPages) PutPage(data []byte) paging.ID          { return pagestore.ComputeID(data) }
func (capturedPages) PrefetchPage(paging.ID)                 {}
