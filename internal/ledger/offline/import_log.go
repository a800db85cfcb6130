package offline

import (
	"cmp"
	"errors"
	"io"
	"log/slog"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// maxUnsyncedImportBytes bounds the pages that an import holds in memory beside its caches.
const maxUnsyncedImportBytes = 4 << 20

// ImportConfig describes where an export becomes a log.
type ImportConfig struct {
	Site string
	// Files are those of the site's replica, which may be running. Log is empty, and is the only part that changes.
	Files, Log store.FS
	// Limits decide which messages are archived, so MessageCacheBytes must be equal on all voters.
	Limits protocol.Limits
	Logger *slog.Logger
}

// WriteImportedLog durably turns an export into a log that has only a snapshot. It blocks.
// The log has no effect until a charter names it. The caller stores the payloads.
func WriteImportedLog(config ImportConfig, input io.Reader) (summary *export.Summary, err error) {
	limits, pages := config.Limits.WithDefaults(), &blockingPages{}
	pages.Store, err = pagestore.Open(store.Config{
		FS: config.Log, Name: voterrecord.PageLogName, SegmentBytes: limits.GetPageSegmentBytes(), Submit: pages.submitJob, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, pages.Close()) }()
	events, err := audit.NewImporter(audit.Config{
		FS: config.Files, Logger: config.Logger, Retention: limits.AuditRetention, MaxBytes: int64(limits.MaxAuditBytes),
	}, config.Log)
	if err != nil {
		return nil, err
	}
	imported := fsm.NewImporter(fsm.Config{SiteName: config.Site, Observer: fsm.SilentObserver{}, Pages: pages, CacheBytes: int(limits.MessageCacheBytes)}, &limits)
	summary = &export.Summary{}
	for record, err := range export.ReadRecords(input) {
		if event, isEvent := record.(*export.AuditEvent); isEvent {
			err = events.AddEvent(event.Encoded)
		} else if err == nil {
			err = imported.AddRecord(record)
		}
		if err == nil && pages.BufferedBytes() > maxUnsyncedImportBytes {
			err = pages.syncPages()
		}
		if err != nil {
			return nil, err
		}
		summary.AddRecord(record)
	}
	if err := imported.FinishState(); err != nil {
		return nil, err
	}
	view := imported.CaptureSnapshot()
	if err := cmp.Or(pages.syncPages(), events.Flush(), events.MarkTruncated(summary.Header.AuditTruncationBytes)); err != nil {
		return nil, err
	}
	return summary, consensus.WriteImportedSnapshot(config.Log, imported.ListStayingVoters(), view.WriteSnapshot)
}

// blockingPages is a page store that runs its jobs on the caller's goroutine.
type blockingPages struct {
	*pagestore.Store
	jobs []job.Job
}

func (p *blockingPages) submitJob(submitted job.Job) { p.jobs = append(p.jobs, submitted) }

func (p *blockingPages) syncPages() (err error) {
	// No deadline of the store matters, so its clock stands still.
	const now monotonic.Time = 1
	isDone := false
	p.Sync(func(_ monotonic.Time, syncErr error) { isDone, err = true, syncErr })
	for p.Advance(now); len(p.jobs) > 0; p.Advance(now) {
		next := p.jobs[0]
		p.jobs = p.jobs[1:]
		next.Run()
		next.Finish(now)
	}
	if !isDone {
		return cmp.Or(p.Err(), errors.New("the sync of the imported pages has not finished"))
	}
	return err
}
