package inbox

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/job"
	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/payload"
	"github.com/kernwick/kernwick/internal/receipt"
	"github.com/kernwick/kernwick/internal/wire"
)

// decodingOverheadBytes is charged to the buffer for each running decoder, which bounds their number.
const decodingOverheadBytes = 1 << 10

// completeMessage stores a pending message whose payload, inline or in its blob,
// is verified. If its content type has a decoder, that runs first.
func (in *Inbox) completeMessage(s *stream, complete *entry, header *message.Header, inline []byte, syncAt monotonic.Time) {
	var decoder func(*message.Header, io.Reader) error
	if in.config.FindDecoder != nil {
		decoder = in.config.FindDecoder(header.ContentType)
	}
	if decoder == nil {
		in.storeMessage(complete, header, inline, syncAt)
		return
	}
	complete.arrival = &arrival{stream: s, header: header, isDecoding: true}
	task := &decoding{inbox: in, entry: complete, header: header, decoder: decoder, inline: slices.Clone(inline), syncAt: syncAt}
	if complete.blob != nil {
		task.blobReader = complete.blob.NewReader()
	}
	in.admission.decodingBytes += len(inline) + decodingOverheadBytes
	in.config.Submit(job.Job{Run: task.run, Finish: task.finish})
}

func (in *Inbox) storeMessage(complete *entry, header *message.Header, inline []byte, syncAt monotonic.Time) {
	offer := wire.Offer{Previous: complete.previous, Header: header, Encoding: wire.Plain}
	if complete.blob != nil {
		offer.Encoding = wire.Absent
	}
	in.scratch = offer.AppendPrefix(in.scratch[:0])
	complete.record, complete.arrival = in.log.Append(kindMessage, in.scratch[1:], inline), nil
	in.requestSync(syncAt)
}

// decoding is one run of the application's decoder.
type decoding struct {
	inbox   *Inbox
	entry   *entry
	header  *message.Header
	decoder func(*message.Header, io.Reader) error
	// The payload is in blobReader or, if that is nil, in inline.
	inline     []byte
	blobReader *payload.Reader
	syncAt     monotonic.Time
	// refusal is empty if the decoder accepted the payload.
	refusal string
}

func (d *decoding) run() {
	defer func() {
		if value := recover(); value != nil {
			d.refusal = fmt.Sprintf("decoder panicked: %v", value)
		}
	}()
	var reader io.Reader = bytes.NewReader(d.inline)
	if d.blobReader != nil {
		reader = struct{ io.Reader }{d.blobReader} // Hides Close, which only the core may call.
	}
	header := *d.header
	header.Attributes = slices.Clone(header.Attributes)
	if err := d.decoder(&header, reader); err != nil {
		d.refusal = "decoder: " + err.Error()
	}
}

func (d *decoding) finish(now monotonic.Time) {
	in := d.inbox
	in.admission.decodingBytes -= len(d.inline) + decodingOverheadBytes
	isIntact := d.blobReader == nil || d.blobReader.Close() == nil && d.entry.blob.IsComplete()
	if in.isClosed || d.entry.arrival == nil {
		return // The entry was released meanwhile.
	}
	s := d.entry.arrival.stream
	switch {
	case !isIntact:
		// The disk failed, not the decoder. A fresh offer fetches what is missing.
		d.entry.arrival.isDecoding, in.uplink.mustReattach = false, true
	case d.refusal != "":
		d.entry.arrival.isDecoding = false
		in.addGap(s, newRefusal(d.header.ID, d.entry.previous, wire.GapFormat, d.refusal))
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
