package link

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// testPayload is the content of every transfer, repeated as often as needed.
var testPayload = func() []byte {
	payload := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}()

type sourceKey struct {
	link  *Link
	class Class
}

type source struct {
	offset, size int
	startedAt    monotonic.Time
}

// recorder is a Handler that records events and checks the order of the calls.
type recorder struct {
	t                                testing.TB
	upLinks                          map[string]*Link
	upCount, downCount, silenceCount int
	messages                         [ClassCount][][]byte
	notes                            [][]byte
	sources                          map[sourceKey]*source
	// hasByte is 1 at the received offsets of the transfer.
	hasByte                        []byte
	chunkBytes, distinctChunkBytes int

	authorizeError error
	// handleMessage, if set, is called after a message is recorded.
	handleMessage func(link *Link, class Class, data []byte) error
}

func newRecorder(t testing.TB) *recorder {
	return &recorder{t: t, upLinks: map[string]*Link{}, sources: map[sourceKey]*source{}}
}

func (r *recorder) checkIsUp(link *Link) {
	if r.upLinks[link.peer.name] != link {
		r.t.Fatalf("event on a link to %s that is not up", link.Peer().Name)
	}
}

func (r *recorder) Authorize(*identity.Certificate) error { return r.authorizeError }

func (r *recorder) HandleUp(_ monotonic.Time, link *Link) {
	if r.upLinks[link.peer.name] != nil {
		r.t.Fatalf("HandleUp for %s before HandleDown of the previous link", link.Peer().Name)
	}
	r.upLinks[link.peer.name] = link
	r.upCount++
}

func (r *recorder) HandleDown(_ monotonic.Time, link *Link) {
	r.checkIsUp(link)
	if link.IsResponsive() {
		r.t.Fatal("a closed link is responsive")
	}
	delete(r.upLinks, link.peer.name)
	r.downCount++
}

func (r *recorder) HandleResponsiveness(_ monotonic.Time, link *Link) {
	r.checkIsUp(link)
	if !link.IsResponsive() {
		r.silenceCount++
	}
}

func (r *recorder) HandleMessage(_ monotonic.Time, link *Link, class Class, data []byte) error {
	r.checkIsUp(link)
	r.messages[class] = append(r.messages[class], bytes.Clone(data))
	if r.handleMessage != nil {
		return r.handleMessage(link, class, data)
	}
	return nil
}

func (r *recorder) HandleNote(_ monotonic.Time, link *Link, data []byte) error {
	r.checkIsUp(link)
	r.notes = append(r.notes, bytes.Clone(data))
	return nil
}

func (r *recorder) HandleChunk(_ monotonic.Time, link *Link, _, offset uint64, data []byte) {
	r.checkIsUp(link)
	if !bytes.HasPrefix(testPayload[int(offset)%len(testPayload):], data) {
		r.t.Fatalf("chunk of %d bytes at offset %d differs from what was sent", len(data), offset)
	}
	r.hasByte = append(r.hasByte, make([]byte, max(int(offset)+len(data)-len(r.hasByte), 0))...)
	r.chunkBytes += len(data)
	marks := r.hasByte[offset:][:len(data)]
	r.distinctChunkBytes += bytes.Count(marks, []byte{0})
	copy(marks, bytes.Repeat([]byte{1}, len(marks)))
}

func (r *recorder) Produce(_ monotonic.Time, link *Link, class Class) bool {
	r.checkIsUp(link)
	transfer := r.sources[sourceKey{link, class}]
	if transfer == nil || transfer.offset == transfer.size {
		return false
	}
	length := min(64<<10, transfer.size-transfer.offset)
	link.SetNextPatch(transfer.startedAt, int64(transfer.size-transfer.offset))
	link.SendChunk(class, 1, uint64(transfer.offset), testPayload[transfer.offset%len(testPayload):][:length])
	transfer.offset += length
	return true
}
