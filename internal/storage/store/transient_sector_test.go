package store_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const failingSectorOffset = 5000

// failingSectorFS fails each read of firstSegment that covers failingSectorOffset. The underlying FS stays readable.
type failingSectorFS struct{ store.FS }

func (f failingSectorFS) Open(name string) (store.File, error) {
	file, err := f.FS.Open(name)
	if err != nil || name != firstSegment {
		return file, err
	}
	return failingSectorFile{file}, nil
}

type failingSectorFile struct{ store.File }

func (f failingSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= failingSectorOffset && failingSectorOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestRecordSurvivesASectorFailureThatOutlastsTheTimeout(t *testing.T) {
	fs, bodies := store.NewMemFS(), generateBodies(1, 2*failingSectorOffset)
	openLog(t, fs).appendAndSync(bodies...)
	var attempts store.RecoveryAttempts
	recoverLog := func(files store.FS) {
		if log, _, err := store.Open(store.Config{FS: files, Name: "test"}); err == nil {
			storetest.Require(t, log.Close())
		}
	}
	for elapsed := time.Duration(0); elapsed <= 2*store.UnreadableTimeout; elapsed += time.Second {
		if attempts.RunAttempt(monotonic.Time(1).Add(elapsed), failingSectorFS{fs}, recoverLog) == nil {
			// The recovery has accepted the media error, and the node continues to write.
			openLog(t, failingSectorFS{fs}).appendAndSync([]byte("next"))
			break
		}
	}
	reopened := openLog(t, fs)
	if actual := reopened.readBodies(reopened.records); !slices.EqualFunc(actual, append(bodies, []byte("next")), bytes.Equal) {
		t.Errorf("the log has %d records, expected the one whose sector is readable again, and then the later one", len(actual))
	}
}
