package client

import (
	"io"
	"sync/atomic"
	"time"
)

// minUploadBytesPerSecond is the rate below which a gateway ends an upload.
const minUploadBytesPerSecond = 128 << 10

// uploadProgress postpones further attempts of a request while a connection takes its body.
// A second copy would share the uplink, and could make both too slow for their gateways.
type uploadProgress struct {
	readAt atomic.Pointer[time.Time]
	// remaining bounds the sum of the further extensions.
	remaining time.Duration
}

// newUploadProgress returns nil for a small body.
func newUploadProgress(bodyBytes int) *uploadProgress {
	if bodyBytes <= maxMultiplexedBytes {
		return nil
	}
	return &uploadProgress{remaining: time.Duration(bodyBytes) * time.Second / minUploadBytesPerSecond}
}

func (p *uploadProgress) recordProgress() { p.readAt.Store(new(time.Now())) }

type observedBody struct {
	io.ReadCloser
	progress *uploadProgress
}

func (p *uploadProgress) observeBody(body io.ReadCloser) io.ReadCloser { return observedBody{body, p} }

func (b observedBody) Read(buffer []byte) (int, error) {
	b.progress.recordProgress()
	return b.ReadCloser.Read(buffer)
}

// takeExtension returns the time until the upload has been silent for timeout, or 0. p may be nil.
func (p *uploadProgress) takeExtension(timeout time.Duration) time.Duration {
	if p == nil || p.readAt.Load() == nil {
		return 0
	}
	extension := max(min(timeout-time.Since(*p.readAt.Load()), p.remaining), 0)
	p.remaining -= extension
	return extension
}

// hasReadAfter reports whether the upload was still in progress at instant. p may be nil.
func (p *uploadProgress) hasReadAfter(instant time.Time) bool {
	return p != nil && p.readAt.Load() != nil && p.readAt.Load().After(instant)
}

// reset forgets the progress of attempts that have failed. p may be nil.
func (p *uploadProgress) reset() {
	if p != nil {
		p.readAt.Store(nil)
	}
}
