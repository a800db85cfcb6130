package inbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

const (
	// maxDecodersPerSender bounds the jobs and payloads in memory. Further payloads wait on the disk.
	maxDecodersPerSender = 8
	decoderRetryDelay    = time.Second
)

// ErrDecoderUnavailable is wrapped by a decoder that gives no verdict. The
// message stays pending, and the decoder runs again after a second.
var ErrDecoderUnavailable = errors.New("decoder is unavailable")

// completeMessage stores a pending message whose payload, inline or in its blob,
// is verified. If its content type has a decoder, that runs first. It retains neither header nor inline.
func (in *Inbox) completeMessage(s *stream, complete *entry, header *message.Header, inline []byte, syncAt monotonic.Time) {
	var decoder func(*message.Header, io.Reader) error
	if s.isZoneState {
		decoder = in.zones.parseState(complete.serial, complete.readPayload(inline))
	} else if in.config.FindDecoder != nil {
		decoder = in.config.FindDecoder(header.ContentType)
	}
	if decoder == nil {
		in.storeMessage(complete, header, inline, syncAt)
		return
	}
	header = new(*header)
	complete.arrival = &arrival{stream: s, header: header, phase: phaseDecoding}
	if !s.canStartDecoder() {
		in.postponeDecoding(complete, inline)
		return
	}
	task := &decoding{inbox: in, stream: s, entry: complete, header: header, decoder: decoder, inline: slices.Clone(inline), syncAt: syncAt}
	if complete.blob != nil {
		task.blobReader = complete.blob.NewReader()
	}
	s.decoderCount++
	in.config.Submit(job.Job{Run: task.runDecoder, Finish: task.finishDecoding})
}

// readPayload returns the payload of a complete message, which is inline unless it has a blob. It returns nil if the blob is corrupt.
func (e *entry) readPayload(inline []byte) []byte {
	if e.blob != nil {
		return e.blob.ReadAll()
	}
	return inline
}

func (s *stream) canStartDecoder() bool {
	return s.decoderCount < maxDecodersPerSender && !s.isDecoderUnavailable
}

// postponeDecoding moves an inline payload to the disk, so that a slow decoder costs other senders no memory.
func (in *Inbox) postponeDecoding(waiting *entry, inline []byte) {
	waiting.arrival.phase = phaseWaiting
	if len(inline) > 0 {
		waiting.blob = in.payloads.Retain(waiting.arrival.header.Digest, waiting.arrival.header.Size)
		waiting.blob.WriteVerified(inline)
	}
}

// completeMessages continues with the pending messages whose payload is on the disk.
func (in *Inbox) completeMessages(now monotonic.Time, s *stream) {
	for _, candidate := range s.pending {
		state := candidate.arrival
		switch {
		case state == nil || state.phase == phaseDecoding:
		case candidate.blob != nil && !candidate.blob.IsComplete():
			if state.phase == phaseWaiting {
				in.transfers.refetchPayload(candidate)
			}
		case state.phase == phaseFetching || s.canStartDecoder():
			in.transfers.cancelTransfer(candidate)
			in.completeMessage(s, candidate, state.header, nil, now)
		}
	}
}

func (in *Inbox) retryDecoders(now monotonic.Time) {
	in.decoderRetryAt = monotonic.Never
	for _, r := range in.refetches {
		r.queue.isDecoderUnavailable = false
		in.advanceRefetch(now, r)
	}
	for _, s := range in.streams.list {
		if s.isDecoderUnavailable {
			s.isDecoderUnavailable = false
			in.advanceStream(now, s)
		}
	}
}

func (in *Inbox) storeMessage(complete *entry, header *message.Header, inline []byte, syncAt monotonic.Time) {
	offer := wire.Offer{Previous: complete.previous, Header: header, Encoding: wire.Plain}
	if complete.blob != nil {
		offer.Encoding = wire.Absent
	}
	in.scratch = offer.AppendPrefix(in.scratch[:0])
	complete.record, complete.arrival = in.log.Append(kindMessage, in.scratch[1:], inline), nil
	in.subscriber.cacheMessage(complete, header, inline)
	if header.ID.Sender == in.zones.payloadSender && header.Size <= zonestate.MaxPayloadBytes {
		in.zones.addPayload(header, complete.readPayload(inline))
	}
	in.requestSync(syncAt)
}

// decoding is one run of the application's decoder.
type decoding struct {
	inbox   *Inbox
	stream  *stream
	entry   *entry
	header  *message.Header
	decoder func(*message.Header, io.Reader) error
	// The payload is in blobReader or, if that is nil, in inline.
	inline     []byte
	blobReader *payload.Reader
	syncAt     monotonic.Time
	err        error
}

func (d *decoding) runDecoder() {
	defer func() {
		if value := recover(); value != nil {
			d.err = fmt.Errorf("panic: %v", value)
		}
	}()
	var reader io.Reader = bytes.NewReader(d.inline)
	if d.blobReader != nil {
		reader = struct{ io.Reader }{d.blobReader} // Hides Close, which only the core may call.
	}
	header := *d.header
	header.Attributes = slices.Clone(header.Attributes)
	d.err = d.decoder(&header, reader)
}

func (d *decoding) finishDecoding(now monotonic.Time) {
	in, s := d.inbox, d.stream
	isIntact := d.blobReader == nil || d.blobReader.Close() == nil && d.entry.blob.IsComplete()
	if in.isClosed {
		return
	}
	s.decoderCount--
	switch {
	case d.entry.arrival == nil: // The entry was released meanwhile.
	case !isIntact:
		in.transfers.refetchPayload(d.entry)
	case errors.Is(d.err, ErrDecoderUnavailable):
		in.postponeDecoding(d.entry, d.inline)
		s.isDecoderUnavailable, in.decoderRetryAt = true, min(in.decoderRetryAt, now.Add(decoderRetryDelay))
	case d.err != nil:
		d.entry.arrival.phase = phaseFetching // Lets the gap replace the entry.
		in.addGap(s, newRefusal(d.header.ID, d.entry.previous, wire.GapFormat, "decoder: "+d.err.Error()))
		in.requestSync(d.syncAt)
	default:
		in.storeMessage(d.entry, d.header, d.inline, d.syncAt)
	}
	in.advanceStream(now, s)
}

// newRefusal returns the gap that stands for one unusable message.
func newRefusal(id message.ID, previous message.Serial, reason wire.GapReason, detail string) wire.Gap {
	return wire.Gap{
		Previous: previous, Sender: id.Sender, Epoch: id.Serial.Epoch, First: id.Serial.Sequence, Last: id.Serial.Sequence,
		Reason: reason, Detail: strings.ToValidUTF8(detail[:min(len(detail), receipt.MaxDetailLength)], ""),
	}
}
