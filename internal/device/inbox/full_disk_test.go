package inbox

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestCloseReportsACommitThatItCannotStore(t *testing.T) {
	for _, delay := range []time.Duration{0, commitDelay} {
		f := openInbox(t, store.NewMemFS())
		f.fs.SetWriteError(syscall.ENOSPC)
		f.inbox.Commit(f.Now, nil, []byte("state"), nil)
		f.RunFor(delay)
		if err := f.inbox.Close(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("Close %s after the commit returned %v", delay, err)
		}
	}
}

func TestDeliveredMessageIsReadableAfterACrashOnAFullDisk(t *testing.T) {
	for name, crash := range map[string]func(*store.MemFS) *store.MemFS{
		"killed process": (*store.MemFS).Clone,
		"power loss":     func(fs *store.MemFS) *store.MemFS { return fs.Crash(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS())
			f.sendSafetyOffer(1)
			f.expectClaims("delivered 1-1")
			fs := crash(f.fs)
			fs.SetWriteError(syscall.ENOSPC)
			f = openInbox(t, fs)
			f.expectEntries("1")
			f.expectClaims("delivered 1-1")
		})
	}
}

// noDirectIOFS is a file system without direct I/O.
type noDirectIOFS struct{ *store.MemFS }

func (noDirectIOFS) ReadUncached(string, int) ([]byte, error) { return nil, errors.ErrUnsupported }

func TestDeliveredMessageIsReadableAfterACrashOnAFullDiskThatCannotVerifyIt(t *testing.T) {
	for name, test := range map[string]struct {
		syncErr     error
		hasDirectIO bool
	}{"no direct I/O": {nil, false}, "failing sync": {syscall.ENOSPC, true}} {
		t.Run(name, func(t *testing.T) {
			f := openInbox(t, store.NewMemFS())
			f.sendSafetyOffer(1)
			f.expectClaims("delivered 1-1")
			fs := f.fs.Crash(nil)
			fs.SetWriteError(syscall.ENOSPC)
			fs.SetSyncError(test.syncErr)
			f = openInbox(t, fs, func(config *Config) {
				if !test.hasDirectIO {
					config.FS = noDirectIOFS{fs}
				}
			})
			f.RunFor(time.Minute)
			f.expectEntries("1")
			f.expectClaims("")
			f.commitThrough(1)
			fs.SetWriteError(nil)
			fs.SetSyncError(nil)
			f.RunFor(time.Minute)
			f.expectEntries("")
			f.claims = slices.Compact(f.claims) // The replay repeats one.
			f.expectClaims("delivered 1-1, applied 1-1")
		})
	}
}

func TestMessageOfAFailedSyncIsNotConfirmedAfterACrashOnAFullDisk(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendSafetyOffer(1)
	f.fs.SetSyncError(syscall.EIO)
	f.sendSafetyOffer(2)
	fs := f.fs.Clone()
	fs.SetWriteError(syscall.ENOSPC)
	f = openInbox(t, fs)
	f.expectEntries("1 2")
	f.commitThrough(2)
	f.RunFor(time.Minute)
	f.expectClaims("delivered 1-1")
}

func TestSkipPassesNoRecoveredEntryOnAFullDisk(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	fs := f.fs.Crash(nil)
	fs.SetWriteError(syscall.ENOSPC)
	f = openInbox(t, fs, func(config *Config) { config.FS = noDirectIOFS{fs} })
	f.expectEntries("1 2")
	f.commitRanges(Ranges{{Epoch: 1, First: 2, Last: 2, Disposition: Skipped}})
	fs.SetWriteError(nil)
	f.RunFor(time.Minute)
	f = openWithoutSubscriber(t, fs.Crash(nil))
	committed, _ := f.inbox.GetCommitted()
	f.inbox.Subscribe(committed)
	f.expectEntries("1 2")
}
