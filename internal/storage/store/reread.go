package store

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	probeFileName = "probe" + TemporarySuffix
	// maxProbeFailureCount bounds the failed reads of one probe, since each can block for the device's timeout.
	maxProbeFailureCount = 3
)

// ErrUnreadable is wrapped, besides ErrCorrupt, if the read itself failed. The record may be intact.
var ErrUnreadable = errors.New("read failed")

// Reread reads records in a job. For each one, finish gets its body or its error. It is not called after Close.
func (l *Log) Reread(records []*Record, finish func(now monotonic.Time, bodies [][]byte, failures []error)) {
	snapshot := l.NewSnapshot(records)
	bodies, failures := make([][]byte, len(records)), make([]error, len(records))
	l.config.Submit(job.Job{
		Run: func() {
			for index := range bodies {
				bodies[index], failures[index] = snapshot.Read(index, nil)
			}
		},
		Finish: func(now monotonic.Time) {
			snapshot.Close()
			if !l.isClosed {
				finish(now, bodies, failures)
			}
		},
	})
}

// IsDiskFailing reports whether writing, syncing and reading a new file fails. On a full or read-only disk
// it reads existing files instead. After such a failure, a failed read says nothing about the sector. It blocks.
func IsDiskFailing(files FS) bool {
	file, err := files.Create(probeFileName)
	if err == nil {
		content := []byte{1}
		if _, err = file.WriteAt(content, 0); err == nil {
			err = file.Sync()
		}
		if err == nil {
			_, err = file.ReadAt(content, 0)
		}
		if err == nil {
			err = readFirstByte(files, probeFileName)
		}
		err = errors.Join(err, file.Close(), files.Remove(probeFileName))
	}
	return err != nil && (isProbeFailure(err) || areExistingFilesFailing(files))
}

func isProbeFailure(err error) bool {
	isRefusal := IsNoSpace(err) || errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)
	return IsMediaError(err) || err != nil && !isRefusal
}

// areExistingFilesFailing reports whether reads have media errors before any has succeeded.
func areExistingFilesFailing(files FS) bool {
	names, err := files.List()
	if err != nil {
		return true
	}
	failureCount := 0
	for _, name := range names {
		err := readFirstByte(files, name)
		if IsMediaError(err) {
			failureCount++
		}
		if err == nil || failureCount == maxProbeFailureCount {
			return err != nil
		}
	}
	return failureCount > 0
}

// readFirstByte bypasses the page cache. It returns nil if the file system cannot do that.
func readFirstByte(files FS, name string) error {
	_, err := files.ReadUncached(name, 1)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
