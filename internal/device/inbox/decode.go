package inbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// maxDecodersPerSender bounds the jobs and payloads in memory. Further payloads wait on the disk.
	maxDecodersPerSender = 8
	decoderRetryDelay    = time.Second
)

// ErrDecoderUnavailable is wrapped by a decoder that gives no verdict. The
// message stays pending, and the decoder runs again after a second.
var ErrDecoderUnavailable = errors.New("decoder is unavailable")

// entryWriter runs the decoders of complete messages, and appends the accepted ones to the log.
type entryWriter struct {
	config     *Config
	log        *store.Log
	payloads   *payload.Table
	syncs      *syncSchedule
	transfers  *transferTable
	subscriber *subscriber
	zones      *zoneTracker
	bases      *baseTable
	resolver   *resolver
	stalls     *stallTable
	// onDecoded follows each result of a decoder.
	onDecoded func(monotonic.Time, *stream)

	// decoderRetryAt is Never unless a decoder was unavailable, or a gap waits for one.
	decoderRetryAt monotonic.Time
	scratch        []byte
	isClosed       bool
}

// completeMessage stores a pending message whose payload, inline or in its blob,
// is verified. If its content type has a decoder, that runs first. It retains neither header nor inline.
func (w *entryWriter) completeMessage(s *stream, complete *entry, header *message.Header, inline []byte, syncAt monotonic.Time) {
	var decoder func(*message.Header, io.Reader) error
	if s.role == roleZoneState {
		decoder = w.zones.parseState(complete.serial, complete.readPayload(inline))
	} else if s.role == roleApplication && w.config.FindDecoder != nil {
		decoder = w.config.FindDecoder(header.ContentType)
	}
	if decoder == nil {
		w.storeMessage(complete, header, inline, syncAt)
		return
	}
	header = new(*header)
	complete.arrival = &arrival{stream: s, header: header, phase: phaseDecoding, verdictDueAt: syncAt.Add(verdictTimeout)}
	if !s.canStartDecoder() {
		w.postponeDecoding(complete, inline)
		return
	}
	task := &decoding{writer: w, stream: s, entry: complete, header: header, decoder: decoder, inline: slices.Clone(inline), syncAt: syncAt}
	if complete.blob != nil {
		task.blobReader, task.wasComplete = complete.blob.NewReader(), complete.blob.IsComplete()
	}
	s.decoderCount++
	w.config.Submit(job.Job{Run: task.runDecoder, Finish: task.finishDecoding})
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
func (w *entryWriter) postponeDecoding(e *entry, inline []byte) {
	e.arrival.phase = phaseWaiting
	if len(inline) > 0 {
		e.blob = w.payloads.Retain(e.arrival.header.Digest, e.arrival.header.Size)
		e.blob.WriteVerified(inline)
	}
}

// completeMessages continues with the pending messages whose payload is on the disk.
func (w *entryWriter) completeMessages(now monotonic.Time, s *stream) {
	for _, candidate := range s.pending {
		state := candidate.arrival
		switch {
		case state == nil || state.phase == phaseDecoding:
		case candidate.blob != nil && !candidate.blob.IsComplete():
			if state.phase == phaseWaiting {
				w.transfers.refetchPayload(candidate)
			}
		case state.phase == phaseFetching || s.canStartDecoder():
			w.transfers.cancelTransfer(candidate)
			w.completeMessage(s, candidate, state.header, nil, now)
		}
	}
}

func (in *Inbox) retryDecoders(now monotonic.Time) {
	in.writer.decoderRetryAt = monotonic.Never
	for _, r := range in.refetches.list {
		r.queue.isDecoderUnavailable = false
		in.refetches.advanceRefetch(now, r)
	}
	for _, s := range in.streams.active {
		if s.isDecoderUnavailable || len(s.gaps) > 0 {
			s.isDecoderUnavailable = false
			in.advanceStream(now, s)
		}
	}
}

func (w *entryWriter) storeMessage(complete *entry, header *message.Header, inline []byte, syncAt monotonic.Time) {
	if header.ID.Sender == w.zones.payloadSender && header.Size <= zonestate.MaxPayloadBytes {
		data := complete.readPayload(inline)
		if complete.blob != nil && !complete.blob.IsComplete() {
			w.transfers.refetchPayload(complete)
			return
		}
		w.zones.addPayload(header, data)
	}
	offer := wire.Offer{Previous: complete.previous, Header: header, Encoding: wire.Plain}
	if complete.blob != nil {
		offer.Encoding = wire.Absent
	}
	w.scratch = offer.AppendPrefix(w.scratch[:0])
	complete.record, complete.arrival = w.log.AppendClass(complete.applyClass(w.log), kindMessage, w.scratch[1:], inline), nil
	w.bases.keepPayload(header, complete.blob)
	w.subscriber.cacheMessage(complete, header, inline)
	w.syncs.requestSync(syncAt)
}

// decoding is one run of the application's decoder.
type decoding struct {
	writer  *entryWriter
	stream  *stream
	entry   *entry
	header  *message.Header
	decoder func(*message.Header, io.Reader) error
	// The payload is in blobReader or, if that is nil, in inline.
	inline     []byte
	blobReader *payload.Reader
	syncAt     monotonic.Time
	err        error
	// wasComplete is false if blobReader lacks bytes, which a reread may restore while the decoder runs.
	wasComplete bool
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
	w, s := d.writer, d.stream
	isIntact := d.blobReader == nil || d.blobReader.Close() == nil && d.wasComplete && d.entry.blob.IsComplete()
	if w.isClosed {
		return
	}
	if d.entry.arrival != nil {
		s.decoderCount--
		s.isDecoderFailing = errors.Is(d.err, ErrDecoderUnavailable)
	}
	switch {
	case d.entry.arrival == nil: // The entry was released meanwhile.
	case !isIntact:
		w.transfers.refetchPayload(d.entry)
	case errors.Is(d.err, ErrDecoderUnavailable):
		w.postponeDecoding(d.entry, d.inline)
		d.entry.lacksVerdict = true
		if s.parent == nil {
			w.stalls.addStall(wire.Stall{ID: d.header.ID, Cause: wire.StallDecoder, Detail: d.err.Error()})
		}
		s.isDecoderUnavailable, w.decoderRetryAt = true, min(w.decoderRetryAt, now.Add(decoderRetryDelay))
	case d.err != nil:
		d.entry.arrival.phase = phaseFetching // Lets the gap replace the entry.
		w.resolver.addGap(s, newRefusal(d.header.ID, d.entry.previous, wire.GapFormat, "decoder: "+d.err.Error()))
		w.syncs.requestSync(d.syncAt)
	default:
		w.storeMessage(d.entry, d.header, d.inline, d.syncAt)
	}
	w.onDecoded(now, s)
}

// newRefusal returns the gap that stands for one unusable message.
func newRefusal(id message.ID, previous message.Serial, reason wire.GapReason, detail string) wire.Gap {
	return wire.Gap{
		Previous: previous, Sender: id.Sender, Epoch: id.Serial.Epoch, First: id.Serial.Sequence, Last: id.Serial.Sequence,
		Reason: reason, Detail: truncateDetail(detail),
	}
}
