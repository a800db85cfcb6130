package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kernwick/kernwick"
)

// Decoders lets a program on the socket accept or reject messages before their
// receipts. While no program answers, those messages stay pending.
type Decoders struct {
	ctx context.Context
	// requests is unbuffered: each value is a handler that waits for a message.
	requests chan decodeRequest

	mutex    sync.Mutex
	verdicts map[kernwick.ID]chan error
}

// decodeRequest lends a response to a decoder, which sends the result of writing it to done.
type decodeRequest struct {
	writer http.ResponseWriter
	done   chan error
}

// NewDecoders returns decoders that give no further verdict once ctx ends.
func NewDecoders(ctx context.Context) *Decoders {
	return &Decoders{ctx: ctx, requests: make(chan decodeRequest), verdicts: make(map[kernwick.ID]chan error)}
}

// Decode is a kernwick.Decoder that asks the program.
func (d *Decoders) Decode(message *kernwick.Message) error {
	var request decodeRequest
	select {
	case request = <-d.requests:
	case <-time.After(programTimeout):
		return fmt.Errorf("%w: no program requests POST /v1/decode", kernwick.ErrDecoderUnavailable)
	case <-d.ctx.Done():
		return kernwick.ErrDecoderUnavailable
	}
	verdict := make(chan error, 1)
	d.mutex.Lock()
	d.verdicts[message.ID] = verdict
	d.mutex.Unlock()
	defer d.takeVerdictChannel(message.ID)

	deadline := time.Now().Add(verdictTimeout)
	err := writeMessage(request.writer, message, deadline)
	request.done <- err
	if err != nil {
		return fmt.Errorf("%w: %w", kernwick.ErrDecoderUnavailable, err)
	}
	select {
	case err := <-verdict:
		return err
	case <-time.After(time.Until(deadline)):
		return fmt.Errorf("%w: no verdict within %s", kernwick.ErrDecoderUnavailable, verdictTimeout)
	case <-d.ctx.Done():
		return kernwick.ErrDecoderUnavailable
	}
}

func writeMessage(writer http.ResponseWriter, message *kernwick.Message, deadline time.Time) error {
	controller := http.NewResponseController(writer)
	writer.Header().Set("Content-Type", frameContentType)
	return cmp.Or(
		controller.SetWriteDeadline(deadline),
		writeFrame(writer, kernwick.Entry{ID: message.ID, Message: message}, framePosition{}),
		controller.Flush(),
	)
}

// takeVerdictChannel returns nil if no decoder waits for a verdict on id.
func (d *Decoders) takeVerdictChannel(id kernwick.ID) chan<- error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	verdict := d.verdicts[id]
	delete(d.verdicts, id)
	return verdict
}

func (d *Decoders) handleDecode(writer http.ResponseWriter, request *http.Request) {
	if !readJSON(writer, request, &struct{}{}) {
		return
	}
	done := make(chan error, 1)
	select {
	case d.requests <- decodeRequest{writer: writer, done: done}:
		if <-done == nil {
			return
		}
	case <-request.Context().Done():
	}
	panic(http.ErrAbortHandler)
}

func (d *Decoders) handleVerdict(writer http.ResponseWriter, request *http.Request) {
	var body verdictBody
	if !readJSON(writer, request, &body) {
		return
	}
	id, err := kernwick.ParseID(request.PathValue("id"))
	if err == nil && body.Accept == nil {
		err = errors.New("accept is required, as true or false")
	}
	if err != nil {
		writeProblem(writer, http.StatusBadRequest, err)
		return
	}
	verdict := d.takeVerdictChannel(id)
	switch {
	case verdict == nil:
		writeProblem(writer, http.StatusNotFound, fmt.Errorf("message %s awaits no verdict; if it timed out, POST /v1/decode returns it again", id))
		return
	case *body.Accept:
		verdict <- nil
	default:
		verdict <- errors.New(cmp.Or(body.Detail, "the application rejected the payload"))
	}
	writer.WriteHeader(http.StatusNoContent)
}
