package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"
)

const (
	// blockBytes is the size, before compression, at which a block takes no further events.
	blockBytes = 64 << 10
	// A file is sealed at maxFileBytes or maxFileAge, which are thus the steps of pruning.
	maxFileBytes = 4 << 20
	maxFileAge   = 24 * time.Hour
	// minFileCount keeps the steps small under a low Config.MaxBytes.
	minFileCount = 16
	// minRetentionFileCount does the same under a short Config.Retention.
	minRetentionFileCount = 8
	// truncationMarker is an empty file that exists while Config.MaxBytes, and not Config.Retention, limits the log.
	truncationMarker = filePrefix + "truncated"
)

// Usage describes the files of one voter.
type Usage struct {
	Bytes  int64
	Oldest Time
	// IsTruncated means that the disk bound has deleted events before the end of their retention.
	IsTruncated bool
	// IsFailing means that the last write failed.
	IsFailing bool
}

// archive is the files of a Log. Its methods block, and one job at a time calls them.
type archive struct {
	config   *Config
	isLoaded bool
	// files is sorted by position.
	files []logFile
	// openIndex belongs to the last file, and is nil if that takes no further blocks.
	openIndex   *fileIndex
	isTruncated bool
}

func (a *archive) loadFiles() error {
	if a.isLoaded {
		return nil
	}
	names, err := a.config.FS.List()
	if err != nil {
		return err
	}
	a.files, a.isTruncated = nil, slices.Contains(names, truncationMarker)
	for _, name := range names {
		if !strings.HasPrefix(name, filePrefix) || !strings.HasSuffix(name, fileSuffix) {
			continue
		}
		switch loaded, err := loadFile(a.config.FS, name); {
		case errors.Is(err, errVersion):
			a.config.Logger.Error("ignoring an audit file", "file", name, "error", err)
		case err != nil:
			return fmt.Errorf("audit file %s: %w", name, err)
		case !loaded.isEmpty():
			a.files = append(a.files, loaded)
		}
	}
	a.isLoaded = true
	return nil
}

func (a *archive) getLastFile() *logFile {
	if len(a.files) == 0 {
		return &logFile{}
	}
	return &a.files[len(a.files)-1]
}

// writeEvents stores events, except those that it already has because the ledger replays its log after a restart.
func (a *archive) writeEvents(events []Event) error {
	if err := a.loadFiles(); err != nil {
		return err
	}
	for len(events) > 0 {
		if !events[0].Position.After(a.getLastFile().Last) {
			events = events[1:]
			continue
		}
		count, err := a.writeBlock(events)
		if err != nil {
			// After a failed sync the rest of the file is unreliable, so the next attempt starts another.
			a.openIndex = nil
			return err
		}
		events = events[count:]
	}
	return nil
}

// encodeBlock takes the longest run at the start of events that fits a block.
func encodeBlock(events []Event) (encoded block, count int) {
	var data []byte
	for ; count < len(events) && len(data) < blockBytes; count++ {
		event := events[count]
		if count > 0 && (event.Position.Number == 1 || event.getPrevious() != encoded.Range.Last) {
			break
		}
		encoded.Range.extendRange(Range{Previous: event.getPrevious(), Last: event.Position, Earliest: event.Time, Latest: event.Time})
		event.Position = Position{}
		data = appendCBOR(data, &event)
	}
	encoded.Events = compressEvents(data)
	return encoded, count
}

func (a *archive) writeBlock(events []Event) (count int, err error) {
	next, count := encodeBlock(events)
	if a.openIndex != nil && !a.fitsLastFile(&next.Range) {
		if err := a.getLastFile().sealFile(a.config.FS, a.openIndex); err != nil {
			return 0, err
		}
		a.openIndex = nil
	}
	target := a.getLastFile()
	if a.openIndex == nil {
		target = &logFile{name: formatFileName(events[0].Position)}
	}
	if err := target.appendBytes(a.config.FS, appendFrame(nil, &next)); err != nil {
		return 0, err
	}
	target.extendRange(next.Range)
	if a.openIndex == nil {
		a.files, a.openIndex = append(a.files, *target), &fileIndex{}
	}
	a.openIndex.Range = target.Range
	for i := range count {
		a.openIndex.addMessage(events[i].Message)
	}
	return count, nil
}

func (a *archive) fitsLastFile(next *Range) bool {
	last, maxAge := a.getLastFile(), min(maxFileAge, a.config.Retention/minRetentionFileCount)
	return next.Previous == last.Last && next.Last.Epoch == last.Last.Epoch &&
		last.size < min(maxFileBytes, a.config.MaxBytes/minFileCount) && next.Latest-last.Earliest < Time(maxAge.Milliseconds())
}

// pruneFiles deletes the oldest files. A file is too old only if both this node's clock, now,
// and the leader's agree, so that one wrong clock cannot delete the log on all voters.
func (a *archive) pruneFiles(now Time) error {
	leaderTime := a.getLastFile().Latest
	expiredBefore := min(now, leaderTime) - Time(a.config.Retention.Milliseconds())
	for totalBytes := a.getUsage().Bytes; len(a.files) > 1; a.files = a.files[1:] {
		oldest := &a.files[0]
		// A time that both clocks put in the future is wrong, and would stop all pruning. The next plausible file stands in for it.
		plausibleIndex := slices.IndexFunc(a.files, func(f logFile) bool { return f.Latest <= max(now, leaderTime) })
		isExpired := a.files[plausibleIndex].Latest < expiredBefore
		if !isExpired && totalBytes <= a.config.MaxBytes {
			break
		}
		if !isExpired {
			a.config.Logger.Warn("the audit log exceeds max_audit_size, so events are deleted before the end of audit_retention",
				"max_audit_size", a.config.MaxBytes, "audit_retention", a.config.Retention, "deleted_through", oldest.Latest.ToUTC())
		}
		if err := a.config.FS.Remove(oldest.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		totalBytes -= oldest.size
		if err := a.setTruncated(!isExpired); err != nil {
			return err
		}
	}
	return nil
}

func (a *archive) setTruncated(isTruncated bool) error {
	if isTruncated == a.isTruncated {
		return nil
	}
	if a.isTruncated = isTruncated; !isTruncated {
		return a.config.FS.Remove(truncationMarker)
	}
	marker, err := a.config.FS.Create(truncationMarker)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), a.config.FS.SyncDirectory())
}

func (a *archive) getUsage() Usage {
	usage := Usage{IsTruncated: a.isTruncated}
	for i := range a.files {
		usage.Bytes += a.files[i].size
	}
	if len(a.files) > 0 {
		usage.Oldest = a.files[0].Earliest
	}
	return usage
}
