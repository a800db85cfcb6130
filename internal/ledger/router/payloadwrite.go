package router

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

// writeSliceBytes bounds the time for which one payload occupies the core, to about half a millisecond.
const writeSliceBytes = 256 << 10

// Beside closures, a bulk payload gets one slice in each pacedSliceInterval, which leaves the core and the disk to them in between.
// A slice has at least minPacedSliceBytes, and grows with what is written, so that a very large payload is not slow.
const (
	minPacedSliceBytes = 64 << 10
	pacedSliceDivisor  = 32
)

// maxUnsyncedBytes pauses a write. Growing a larger write buffer would occupy the core for tens of milliseconds.
const maxUnsyncedBytes = 8 << 20

// payloadWrite copies the payload of a request to the payload store, one slice in each Advance, and then starts the call.
type payloadWrite struct {
	site    string
	request protocol.Request
	respond func(*protocol.Response)
	blob    *payload.Blob
	offset  int
	// resumeAt is when the next slice is due after a paced one.
	resumeAt monotonic.Time
	// cancelCall is set once the call has started.
	cancelCall  func()
	isCancelled bool
	// isMeasuring is set until a very large payload is known to fit, or spaceErr is set.
	isMeasuring bool
	spaceErr    error
}

// getSender returns the empty sender unless the request is a publish.
func (w *payloadWrite) getSender() message.Sender {
	if publish := w.request.AsPublish(); publish != nil {
		return publish.Sender
	}
	return ""
}

func (r *Router) startPayloadWrite(site string, request *protocol.Request, respond func(*protocol.Response)) (cancel func()) {
	blob := r.config.Payloads.Store().Retain(request.GetContent().Digest, request.GetContent().Size)
	started := &payloadWrite{site: site, request: *request, respond: respond, blob: blob}
	r.payloadWrites, r.needsAdvance = append(r.payloadWrites, started), true
	// Each attempt of a client would otherwise fill the disk for a moment, in which the site refuses other publishes.
	if started.isMeasuring = blob.Size() > maxUnsyncedBytes && !blob.IsComplete(); started.isMeasuring {
		r.config.Payloads.Store().CheckSpace(blob, func(err error) { started.isMeasuring, started.spaceErr, r.needsAdvance = false, err, true })
	}
	return func() {
		started.isCancelled = true
		if started.cancelCall != nil {
			started.cancelCall()
		}
	}
}

// advancePayloadWrites returns when the next paced slice is due.
func (r *Router) advancePayloadWrites(now monotonic.Time) monotonic.Time {
	deadline := monotonic.Never
	// A response may start another write.
	for _, running := range slices.Clone(r.payloadWrites) {
		if !running.isCancelled && !r.writeNextSlice(now, running) {
			if now < running.resumeAt {
				deadline = min(deadline, running.resumeAt)
			}
			continue
		}
		r.payloadWrites = slices.DeleteFunc(r.payloadWrites, func(other *payloadWrite) bool { return other == running })
		switch {
		case running.isCancelled:
		case running.spaceErr != nil:
			r.rejectUnstoredPayload(running.respond, running.spaceErr)
		default:
			running.cancelCall = r.startCall(now, running.site, &running.request, running.respond)
		}
		running.request = protocol.Request{}
		r.config.Payloads.Delete(running.blob.Digest())
	}
	return deadline
}

func (r *Router) rejectUnstoredPayload(respond func(*protocol.Response), cause error) (cancel func()) {
	return rejectRequest(respond, protocol.Unavailable, "", fmt.Sprintf("gateway %s cannot store the payload: %v", r.config.Self.Name, cause))
}

// writeNextSlice reports whether the write has ended. It waits for the disk, so that the payload is not in memory twice.
func (r *Router) writeNextSlice(now monotonic.Time, write *payloadWrite) (isFinished bool) {
	payloads, content := r.config.Payloads, write.request.GetContent()
	if write.isMeasuring {
		return false
	}
	if write.spaceErr != nil || write.blob.IsComplete() || write.offset == len(content.Data) || payloads.Store().Err() != nil {
		return true
	}
	if now >= write.resumeAt && (content.Priority == message.Safety || payloads.Store().UnsyncedBytes() < maxUnsyncedBytes) {
		sliceBytes := writeSliceBytes
		if content.Priority == message.Bulk && r.config.MustYieldToClosures(now, write.getSender()) {
			sliceBytes, write.resumeAt = min(max(write.offset/pacedSliceDivisor, minPacedSliceBytes), writeSliceBytes), now.Add(pacedSliceInterval)
		}
		end := min(write.offset+sliceBytes, len(content.Data))
		write.blob.Write(uint32(write.offset), content.Data[write.offset:end])
		payloads.NotifyWrite(write.blob)
		write.offset, r.needsAdvance = end, true
	}
	return false
}
