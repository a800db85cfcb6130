package spool

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
)

// maxBatchLength bounds the entries of one batch, and those that wait for the next. Each has an open file.
// It must fit the byte with which reportsFileName counts.
const maxBatchLength = 128

// Source is an inbox, in this process or behind a socket.
type Source struct {
	// Subscribe starts delivery after cursor. next must return once ctx has ended.
	Subscribe func(ctx context.Context, cursor kernwick.Cursor) (next func() (kernwick.Entry, error), err error)
	// Membership is local.Node.Membership.
	Membership string
	// Commit returns the shortened cursor. It must work after ctx has ended.
	Commit func(kernwick.Cursor) (kernwick.Cursor, error)
}

// CopyOptions configures Spool.CopyEntries.
type CopyOptions struct {
	// MaxCount is the number of entries to write, or 0 for no limit.
	MaxCount uint
	// WrittenCount entries, which earlier calls have written, count toward MaxCount.
	WrittenCount uint
	// An entry waits until Interval has passed since the last batch. A safety message or a gap notice waits only for SafetyInterval.
	// That is 0 by default, because it delays closures. One second halves the flash writes of a robot that can afford it (journal/decisions/file-batches.md).
	Interval, SafetyInterval time.Duration
	// ReportFile is called for each visible file. The next run makes a call that failed or that a crash prevented.
	ReportFile func(entry local.Description, path string) error
}

func (o *CopyOptions) getInterval(entry kernwick.Entry) time.Duration {
	if entry.Message == nil || entry.Message.Priority == kernwick.Safety {
		return o.SafetyInterval
	}
	return o.Interval
}

// CopyEntries writes the entries of source, and commits them there. It returns nil after
// options.MaxCount entries. After an error, the Spool must be opened again.
func (s *Spool) CopyEntries(ctx context.Context, source Source, options CopyOptions) error {
	s.membership = source.Membership
	if err := s.resumeReports(&options); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	next, err := source.Subscribe(ctx, s.Cursor())
	if err != nil {
		return err
	}
	staged := make(chan stagedEntry, maxBatchLength)
	var stagingErr error
	go func(initialCount uint64) {
		defer close(staged)
		stagingErr = s.stageEntries(next, initialCount, &options, staged)
	}(s.stored.Count)
	if err := s.commitBatches(staged, source, &options); err != nil {
		cancel()
		for abandoned := range staged {
			err = errors.Join(err, abandoned.file.Close())
		}
		return err
	}
	return stagingErr
}

func (s *Spool) stageEntries(next func() (kernwick.Entry, error), initialCount uint64, options *CopyOptions, output chan<- stagedEntry) error {
	for count := uint64(1); options.MaxCount == 0 || count+uint64(options.WrittenCount) <= uint64(options.MaxCount); count++ {
		entry, err := next()
		if err != nil {
			return err
		}
		staged, err := s.stageEntry(entry, initialCount+count)
		if err != nil {
			return err
		}
		output <- staged
	}
	return nil
}

// commitBatches returns nil once stagedEntries is closed and empty.
func (s *Spool) commitBatches(stagedEntries <-chan stagedEntry, source Source, options *CopyOptions) error {
	var lastBatchAt time.Time
	// The first commit covers the files that an earlier run wrote just before it was killed.
	for uncommitted := s.Cursor(); ; {
		summary, err := source.Commit(uncommitted)
		if err != nil {
			return err
		}
		s.stored.cursors.replaceSenders(summary)
		batch := collectBatch(stagedEntries, lastBatchAt, options)
		if len(batch) == 0 {
			return nil
		}
		lastBatchAt = time.Now()
		// A full disk that takes no reports must not keep back files that it has taken.
		reports, storeErr := s.storeReports(batch)
		if err := s.commitBatch(batch); err != nil {
			return err
		}
		if err := cmp.Or(s.reportFiles(reports, 0, options), storeErr); err != nil {
			return err
		}
		senders := map[string]bool{}
		for _, written := range batch {
			senders[written.ID.Sender] = true
		}
		uncommitted = s.stored.cursors.selectSenders(maps.Keys(senders))
	}
}

// collectBatch takes entries until one of them is due and no other is staged, or stagedEntries is closed.
func collectBatch(stagedEntries <-chan stagedEntry, lastBatchAt time.Time, options *CopyOptions) (batch []stagedEntry) {
	var due <-chan time.Time
	interval := max(options.Interval, options.SafetyInterval)
	for isDue := false; len(batch) < maxBatchLength && (!isDue || len(stagedEntries) > 0); {
		select {
		case <-due:
			isDue = true
		case next, isOpen := <-stagedEntries:
			if !isOpen {
				return batch
			}
			batch, interval = append(batch, next), min(interval, options.getInterval(next.Entry))
			due = time.After(time.Until(lastBatchAt.Add(interval)))
		}
	}
	return batch
}
