package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/clearancewatch"
	"github.com/kernwick/kernwick/internal/gateway/httpserver"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// maxFrequentStreamCount is the number of open indirect streams up to which a new one gets the shortest heartbeat interval,
// whatever it asks for. Behind a proxy that answers pings, only heartbeats show a client that the gateway has stopped.
const maxFrequentStreamCount = 256

// eventStream writes server-sent events. The response begins with the first
// flush, so that an error before it is an ordinary problem with its status code.
type eventStream struct {
	*exchange
	ctx       context.Context
	cancel    context.CancelCauseFunc
	startedAt time.Time
	// batch holds the events since the last flush. Only the handler's goroutine uses it and renewalTimer.
	batch        bytes.Buffer
	renewalTimer *time.Timer
	// stopTokenChecks is set by startWatch.
	stopTokenChecks func()

	// mutex orders writes of the handler and of the heartbeat timer.
	mutex             sync.Mutex
	heartbeat         *time.Timer
	heartbeatInterval time.Duration
	// deadlineSetAt is when the write deadline was last extended.
	deadlineSetAt time.Time
	isFinished    bool
}

// newEventStream reads the parameter heartbeat.
func newEventStream(x *exchange) *eventStream {
	interval := parseParameter(&x.query, "heartbeat", client.HeartbeatInterval, func(text string) (time.Duration, error) {
		interval, err := time.ParseDuration(text)
		if err != nil || interval < client.HeartbeatInterval || interval > client.MaxHeartbeatInterval {
			return 0, fmt.Errorf("heartbeat %q must be a duration from %s to %s", text, client.HeartbeatInterval, client.MaxHeartbeatInterval)
		}
		return interval, nil
	})
	return &eventStream{exchange: x, startedAt: time.Now(), heartbeatInterval: interval}
}

// getElapsedMillis returns the elapsed_ms of an event whose valid_for_ms counts from validFrom.
func (s *eventStream) getElapsedMillis(validFrom time.Time) int64 {
	return validFrom.Sub(s.startedAt).Milliseconds()
}

// startWatch returns the context of the watch, which ends when the stream cannot continue. finishStream must follow.
func (s *eventStream) startWatch() context.Context {
	s.ctx, s.cancel = context.WithCancelCause(s.request.Context())
	s.metrics.openStreams.Inc()
	s.stopTokenChecks = s.tokenChecks.AddCallback(tokenCheckInterval, s.renewAuthorization)
	if !s.isDirect() && s.indirectStreamCount.Add(1) <= maxFrequentStreamCount {
		s.heartbeatInterval = client.HeartbeatInterval
	}
	return s.ctx
}

// isDirect reports whether the client's HTTP/2 connection ends at this gateway. Its pings then replace the heartbeats of all its streams.
func (s *eventStream) isDirect() bool {
	return s.request.ProtoMajor == 2 && s.request.Header.Get(client.ConnectionAddressHeader) == s.request.RemoteAddr
}

func appendEvent[T any](stream *eventStream, name string, data T) {
	stream.batch.WriteString("event: ")
	stream.batch.WriteString(name)
	stream.batch.WriteString("\ndata: ")
	if err := json.NewEncoder(&stream.batch).Encode(data); err != nil {
		stream.cancel(err)
	}
	stream.batch.WriteByte('\n')
}

// flushEvents sends the batch in one write, and reports whether the stream can continue.
func (s *eventStream) flushEvents() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.statusCode == 0 {
		s.heartbeat = time.AfterFunc(s.computeHeartbeatDelay(), s.sendHeartbeat)
	}
	s.writeBatch()
	s.flushWriter()
	return s.ctx.Err() == nil && s.request.Method != http.MethodHead
}

// flushRenewal is flushEvents for a stream whose events recur at the heartbeat interval. It then needs a comment only if one is missing.
// The stream ends with status 503 if the next event is overdue, because this gateway may be cut off while another could serve the client.
func (s *eventStream) flushRenewal(validFor time.Duration) bool {
	s.stopRenewalTimer()
	if !s.flushEvents() {
		return false
	}
	timeout := protocol.MaxClearanceValidity
	if validFor < protocol.MaxClearanceValidity-clearancewatch.MaxClearanceDelay {
		timeout = ledgerTimeout // The events of a distant ledger are a round trip apart.
	}
	s.renewalTimer = time.AfterFunc(timeout, func() {
		s.cancel(newGeneralProblem(http.StatusServiceUnavailable, "the ledger has not renewed the stream for %s; use another gateway", timeout))
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heartbeat.Reset(2 * s.heartbeatInterval)
	return true
}

func (s *eventStream) stopRenewalTimer() {
	if s.renewalTimer != nil {
		s.renewalTimer.Stop()
	}
}

// finishStream sends the rest of the batch and the last event: the end, or err. It returns err if no event has been sent.
func (s *eventStream) finishStream(err error) error {
	defer s.metrics.openStreams.Dec()
	if !s.isDirect() {
		defer s.indirectStreamCount.Add(-1)
	}
	defer s.cancel(nil)
	s.stopRenewalTimer()
	s.stopTokenChecks()
	if cause := context.Cause(s.ctx); client.GetStatusCode(cause) != 0 {
		err = cause
	} else if cause != nil && err == nil {
		err = newGeneralProblem(http.StatusServiceUnavailable, "stream is interrupted: %v", cause)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFinished = true
	if s.heartbeat != nil {
		s.heartbeat.Stop()
	}
	switch {
	case err == nil:
		appendEvent(s, client.EventEnd, struct{}{})
	case s.statusCode == 0:
		return err
	default:
		appendEvent(s, client.EventError, s.convertError(err))
	}
	s.writeBatch()
	return nil
}

func (s *eventStream) writeBatch() {
	if s.statusCode == 0 {
		s.statusCode = http.StatusOK
		setContentType(s.writer.Header(), "text/event-stream")
		s.writer.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold the events back.
		s.writer.Header().Set(client.HeartbeatHeader, s.heartbeatInterval.String())
	}
	s.extendWriteDeadline()
	// An error recurs in the next flush.
	_, _ = s.batch.WriteTo(s.writer)
}

func (s *eventStream) flushWriter() {
	if err := http.NewResponseController(s.writer).Flush(); err != nil {
		s.cancel(err)
	}
}

// extendWriteDeadline precedes each write. Heartbeats are far more frequent than WriteTimeout, so only a client that stops reading reaches the deadline.
func (s *eventStream) extendWriteDeadline() {
	if now := time.Now(); now.Sub(s.deadlineSetAt) >= deadlineExtensionInterval {
		s.deadlineSetAt = now
		_ = http.NewResponseController(s.writer).SetWriteDeadline(now.Add(httpserver.WriteTimeout))
	}
}

// sendHeartbeat writes a comment, by which a client tells an idle stream from a dead gateway.
func (s *eventStream) sendHeartbeat() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	s.extendWriteDeadline()
	_, _ = s.writer.Write([]byte(":\n\n"))
	s.flushWriter()
	s.heartbeat.Reset(s.computeHeartbeatDelay())
}

// computeHeartbeatDelay shortens a long heartbeatInterval, so that the heartbeats of many streams share a wake-up and a TCP segment.
func (s *eventStream) computeHeartbeatDelay() time.Duration {
	if s.heartbeatInterval < minAlignedHeartbeatInterval {
		return s.heartbeatInterval
	}
	return s.heartbeatInterval - time.Duration(time.Now().Add(s.heartbeatInterval).UnixNano())%heartbeatResolution
}

// renewAuthorization ends the stream unless its token is current.
func (s *eventStream) renewAuthorization() {
	if err := s.checkTokenIsCurrent(s.gateway.GetRosters()); err != nil {
		s.cancel(err)
	}
}
