package transfer

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
)

// A delta ends before a delay window has adapted, so its bursts would queue on the site's uplink in front of closures.
// A gateway therefore sends bulk deltas to other sites in small blocks, at pacedBytesPerSecond in total.
// It leaves a delta above maxPacedBytes to the delay window.
const (
	pacedBlockBytes     = 4 << 10
	pacedBytesPerSecond = 500_000
	maxPacedBytes       = 512 << 10
)

// wanPacer gives uploads their turns in order.
type wanPacer struct {
	turns  queue.Queue[turn]
	nextAt monotonic.Time
}

type turn struct {
	upload *Upload
	at     monotonic.Time
}

// admitBlock reports whether upload may send one block now. Otherwise it blocks the upload until its turn.
func (w *wanPacer) admitBlock(now monotonic.Time, upload *Upload) bool {
	if upload.hasTurn {
		upload.hasTurn = false
		return true
	}
	at := max(w.nextAt, now)
	w.nextAt = at.Add(pacedBlockBytes * time.Second / pacedBytesPerSecond)
	if at > now {
		upload.isBlocked = true
		w.turns.Push(turn{upload, at})
	}
	return at == now
}

// resumeDueUploads returns the next deadline.
func (w *wanPacer) resumeDueUploads(now monotonic.Time) monotonic.Time {
	for ; w.turns.Len() > 0; w.turns.Pop() {
		next := w.turns.Items()[0]
		if now < next.at {
			return next.at
		}
		next.upload.hasTurn = true
		next.upload.resume()
	}
	return monotonic.Never
}
