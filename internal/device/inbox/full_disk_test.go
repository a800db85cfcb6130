package inbox

import (
	"errors"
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
