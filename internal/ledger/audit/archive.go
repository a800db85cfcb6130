package audit

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// blockBytes is the size, before compression, at which a block takes no further events.
	blockBytes = 64 << 10
	// minFileCount keeps the steps small under a low Config.MaxBytes.
	minFileCount = 16
	// minRetentionFileCount does the same under a short Config.Retention.
	minRetentionFileCount = 8
)

// Usage describes the files of one voter.
type Usage struct {
	Bytes  int64
	Oldest Time
	// IsTruncated means that the present disk bound has deleted events before the end of their retention.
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
	// live takes the events that the ledger derives, and copied those from other voters.
	live, copied openFile
	// isTruncated means that truncationMarker exists, and isBoundRaised that Config.MaxBytes has risen since it was written.
	isTruncated, isBoundRaised bool
	// prunedThrough is the last event that is known to have been deleted on purpose.
	prunedThrough Position
	// losses is Config.ListLosses as of the start of the job.
	losses []Loss
	// unknownNames has the files of another format version, until recoverFiles has renamed them.
	unknownNames []string
	meter        ageMeter
	// isRecovered means that the files are loaded and durable.
	isRecovered bool
	attempts    store.RecoveryAttempts
}

// openFile is a file that takes further blocks. The zero value is none.
type openFile struct {
	name  string
	index fileIndex
}

// recoverFiles loads the files and seals those of an earlier process. A file whose read fails would be sealed without its events, so that fails the attempt.
func (a *archive) recoverFiles(now monotonic.Time) (err error) {
	if a.isRecovered {
		return nil
	}
	diskErr := a.attempts.RunAttempt(now, a.config.FS, func(files store.FS) {
		err = a.loadFiles(files)
		for i := 0; i < len(a.files) && err == nil; i++ {
			err = a.files[i].ensureDurable(files)
		}
		// The version may only be damaged, so the events are copied again, which must not overwrite the file.
		for err == nil && len(a.unknownNames) > 0 {
			if err = files.Rename(a.unknownNames[0], a.unknownNames[0]+unknownSuffix); err == nil {
				a.unknownNames = a.unknownNames[1:]
			}
		}
	})
	if diskErr != nil {
		a.files, a.isLoaded, a.isTruncated, a.isBoundRaised, a.prunedThrough, err = nil, false, false, false, Position{}, diskErr
	}
	a.isRecovered = err == nil
	return err
}

func (a *archive) loadFiles(files store.FS) error {
	if a.isLoaded {
		return nil
	}
	names, err := a.config.FS.List()
	if err != nil {
		return err
	}
	a.files, a.unknownNames, a.isTruncated = nil, nil, slices.Contains(names, truncationMarker)
	for _, name := range names {
		if strings.HasPrefix(name, filePrefix) && strings.HasSuffix(name, store.TemporarySuffix) {
			_ = a.config.FS.Remove(name) // The next start tries again.
		}
		if !strings.HasPrefix(name, filePrefix) || !strings.HasSuffix(name, fileSuffix) {
			continue
		}
		switch loaded, err := loadFile(files, name); {
		case errors.Is(err, errVersion) || store.IsMediaError(err):
			a.config.Logger.Error("ignoring an audit file", "file", name, "error", err)
			if errors.Is(err, errVersion) {
				a.unknownNames = append(a.unknownNames, name)
			}
		case err != nil:
			return fmt.Errorf("audit file %s: %w", name, err)
		case !loaded.isEmpty():
			a.files = append(a.files, loaded)
		}
	}
	if a.isTruncated && len(a.files) > 0 {
		a.prunedThrough = a.files[0].Previous
	}
	a.isBoundRaised = a.isTruncated && a.hasHigherBoundThanMarker()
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
func (a *archive) writeEvents(now monotonic.Time, events []Event) error {
	if err := a.recoverFiles(now); err != nil {
		return err
	}
	return a.writeBlocks(&a.live, events, func(at Position) bool { return at.After(a.getLastFile().Last) })
}

// writeBlocks stores each run of consecutive events, from its first one for which isNeeded is true.
func (a *archive) writeBlocks(open *openFile, events []Event, isNeeded func(Position) bool) error {
	for len(events) > 0 {
		if !isNeeded(events[0].Position) {
			events = events[1:]
			continue
		}
		count, err := a.writeBlock(open, events)
		if err != nil {
			// After a failed sync the rest of the file is unreliable, so the next attempt starts another.
			*open = openFile{}
			return err
		}
		events = events[count:]
	}
	return nil
}

// encodeBlock takes the longest run at the start of events that fits a block.
func (a *archive) encodeBlock(events []Event) (encoded block, count int) {
	var data []byte
	for ; count < len(events) && len(data) < blockBytes; count++ {
		event := events[count]
		if count > 0 && (event.Position.Number == 1 || event.getPrevious() != encoded.Range.Last || !a.fitsPeriod(&encoded.Range, event.Time)) {
			break
		}
		encoded.Range.extendRange(Range{Previous: event.getPrevious(), Last: event.Position, Earliest: event.Time, Latest: event.Time})
		event.Position = Position{}
		data = appendCBOR(data, &event)
	}
	encoded.Events = compressEvents(data)
	return encoded, count
}

func (a *archive) searchFile(name string) (index int, found bool) {
	return slices.BinarySearchFunc(a.files, name, func(f logFile, name string) int { return strings.Compare(f.name, name) })
}

func (a *archive) writeBlock(open *openFile, events []Event) (count int, err error) {
	next, count := a.encodeBlock(events)
	target := &logFile{name: formatFileName(events[0].Position)}
	if index, isOpen := a.searchFile(open.name); isOpen && a.fitsFile(&a.files[index], &next.Range) {
		target = &a.files[index]
	} else if isOpen {
		if err := a.files[index].sealFile(a.config.FS, &open.index); err != nil {
			return 0, err
		}
	}
	isNew := target.isEmpty()
	if err := target.appendBytes(a.config.FS, appendFrame(nil, &next)); err != nil {
		return 0, err
	}
	target.extendRange(next.Range)
	if isNew {
		index, _ := a.searchFile(target.name)
		a.files, *open = slices.Insert(a.files, index, *target), openFile{name: target.name}
	}
	open.index.Range = target.Range
	for i := range count {
		open.index.addMessage(events[i].Message)
	}
	return count, nil
}

func (a *archive) fitsFile(file *logFile, next *Range) bool {
	return next.Previous == file.Last && next.Last.Epoch == file.Last.Epoch && file.size < min(maxFileBytes, a.config.MaxBytes/minFileCount) &&
		a.fitsPeriod(&file.Range, next.Latest)
}

// fitsPeriod reports whether an event at instant may be pruned together with those of earlier.
func (a *archive) fitsPeriod(earlier *Range, instant Time) bool {
	maxAge := a.getFilePeriod()
	return instant-earlier.Earliest < maxAge && earlier.Latest-instant < maxAge
}

func (a *archive) getFilePeriod() Time {
	return Time(min(maxFileAge, a.config.Retention/minRetentionFileCount).Milliseconds())
}

func (a *archive) getUsage() Usage {
	usage := Usage{IsTruncated: a.isTruncated && !a.isBoundRaised}
	for i := range a.files {
		usage.Bytes += a.files[i].size
	}
	if len(a.files) > 0 {
		usage.Oldest = a.files[0].Earliest
	}
	return usage
}
