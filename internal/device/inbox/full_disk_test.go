package inbox

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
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

// fullFS has free inodes, but no free data block.
type fullFS struct{ *store.MemFS }

func (f fullFS) Create(name string) (store.File, error) {
	f.SetWriteError(nil)
	defer f.SetWriteError(syscall.ENOSPC)
	return f.MemFS.Create(name)
}

func TestBareIDAppliesOnlyWhatWasHandedOverOnAFullDisk(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 2)...)
	storetest.Require(t, f.inbox.Close())
	config := f.inbox.config
	config.FS = fullFS{f.fs}
	f.fs.SetWriteError(syscall.ENOSPC)
	var err error
	f.inbox, err = Open(f.Now, config)
	storetest.Require(t, err)
	f.Advance = f.inbox.Advance
	f.inbox.Subscribe(nil)
	f.RunFor(0)
	f.expectEntries("1 2")
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.sendSafetyOffer(3)
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.claims = nil
	f.commitBareID(2)
	f.expectClaims("applied 1-2")
	f.commitBareID(3)
	f.expectClaims("refused 3-3 " + unreadDetail)
}

// checkBareIDAfterAFault returns an error if a bare ID refuses closures that the application handled on a disk with that fault.
func checkBareIDAfterAFault(t *testing.T, injectFault func(*store.MemFS)) error {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.sendSafetyOffer(1)
	f.sendSafetyOffer(2)
	storetest.Require(t, f.inbox.Close())
	injectFault(f.fs)
	f = openWithoutSubscriber(t, f.fs)
	f.inbox.Subscribe(nil)
	for f.inbox.Advance(f.Now); f.inbox.IsStoringSubscription(); f.inbox.Advance(f.Now) {
		f.RunJob(0)
	}
	f.expectEntries("1 2")
	f = openWithoutSubscriber(t, f.fs.Crash(nil))
	f.commitBareID(2)
	if slices.ContainsFunc(f.claims, func(claim receipt.Claim) bool { return claim.Outcome == receipt.Refused }) {
		return errors.New("a handled closure is refused")
	}
	return nil
}

func TestBareIDAppliesWhatWasHandedOverJustBeforeACrash(t *testing.T) {
	storetest.Require(t, checkBareIDAfterAFault(t, func(*store.MemFS) {}))
}

func TestBareIDAppliesWhatWasHandedOverOnADiskThatCreatesNoFile(t *testing.T) {
	storetest.Require(t, checkBareIDAfterAFault(t, func(fs *store.MemFS) { fs.SetWriteError(syscall.ENOSPC) }))
}

func TestBareIDAppliesWhatWasHandedOverOnAReadOnlyDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "batch12-2", checkBareIDAfterAFault(t, func(fs *store.MemFS) { fs.SetReadOnly(true) }))
}

func TestHangingDiskDelaysTheFirstEntryOnlyUntilTheTimeout(t *testing.T) {
	f := openWithoutSubscriber(t, store.NewMemFS())
	f.sendSafetyOffer(1)
	f.inbox.Subscribe(nil)
	timeoutAt := f.Now.Add(subscriptionTimeout)
	if deadline := f.inbox.Advance(f.Now); deadline > timeoutAt || !f.inbox.IsStoringSubscription() {
		t.Fatalf("deadline = %v, expected a wait that ends by %v", deadline, timeoutAt)
	}
	if f.inbox.Advance(timeoutAt); f.inbox.IsStoringSubscription() {
		t.Error("the wait outlasts its timeout")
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
			var symptom error
			if entries := f.readEntries(); !slices.Equal(entries, []string{"1"}) {
				symptom = fmt.Errorf("entries = %q, expected the delivered message 1", entries)
				fs.SetWriteError(nil)
				fs.SetSyncError(nil)
				f.RunFor(time.Minute)
				f.expectEntries("1")
			}
			knownbug.ExpectFailure(t, "batch18-2", symptom)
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
	f.expectEntries("1")
	f.expectClaims("delivered 1-1")
}
