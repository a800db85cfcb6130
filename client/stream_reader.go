package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

var errStreamReplaced = errors.New("another gateway answered while the stream's gateway was silent")

// silenceReader aborts a read that takes longer than timeout. Time that the consumer spends between reads does not count.
type silenceReader struct {
	reply   *reply
	timeout time.Duration
}

func (r silenceReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(r.timeout, r.reply.cancel).Stop()
	return r.reply.stream.Read(buffer)
}

// streamReader reads the event stream of one gateway.
type streamReader struct {
	ctx     context.Context
	client  *Client
	request *request
	reply   *reply
	// replacement is set when Read returns errStreamReplaced. The caller must close it.
	replacement *reply
	// readStartedAt is nil unless a Read is in progress.
	readStartedAt atomic.Pointer[time.Time]
}

// Read opens the stream at another gateway too while the connection is silent, and continues with whichever sends first.
func (r *streamReader) Read(buffer []byte) (int, error) {
	r.readStartedAt.Store(new(time.Now()))
	defer r.readStartedAt.Store(nil)
	ctx, cancel := context.WithCancel(r.ctx)
	silence, replacements := r.reply.connection.getSilence(), make(chan *reply, 1)
	stop := context.AfterFunc(silence.start, func() {
		defer close(replacements)
		stopCancellation := context.AfterFunc(silence.end, cancel)
		answer, err := r.client.openReplacement(ctx, r.request, r.reply.gatewayIndex)
		if isStillSilent := stopCancellation(); err == nil && isStillSilent && ctx.Err() == nil {
			answer.cancel = cancel
			replacements <- answer
			r.reply.cancel()
		} else if err == nil {
			answer.closeStream()
		}
	})
	// This timeout covers a proxy that answers the pings in the gateway's place.
	byteCount, err := silenceReader{reply: r.reply, timeout: r.client.failoverDelay + r.reply.maxSilence}.Read(buffer)
	if len(replacements) == 0 {
		cancel()
	}
	if !stop() {
		r.replacement = <-replacements
	}
	if r.replacement != nil {
		return 0, errStreamReplaced
	}
	return byteCount, err
}
