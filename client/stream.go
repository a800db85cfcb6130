package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// maxEventBytes bounds one line of an event stream. It holds the names of a full site.
const maxEventBytes = 16 << 20

// MaxHeartbeatInterval is the highest value of a stream's parameter heartbeat.
const MaxHeartbeatInterval = 4 * time.Second

// HeartbeatHeader is the heartbeat interval that a gateway has chosen for a stream. It writes at least once in twice that time.
const HeartbeatHeader = "Kernwick-Heartbeat"

// ConnectionAddressHeader is the local address of an HTTP/2 connection on which the client sends pings.
// A gateway that sees the same address knows that no proxy answers them.
const ConnectionAddressHeader = "Kernwick-Connection-Address"

func (q query) setSlowHeartbeat() query { return q.setText("heartbeat", MaxHeartbeatInterval.String()) }

// eventDecoder converts one server-sent event. Unknown events are skipped.
type eventDecoder[T any] func(name string, data []byte) (value T, isKnown bool, err error)

func decodeEvents[T any](names ...string) eventDecoder[*T] {
	return func(name string, data []byte) (*T, bool, error) {
		if !slices.Contains(names, name) {
			return nil, false, nil
		}
		value, err := decodeBody[T](data, nil)
		return value, true, err
	}
}

// watchStream yields the events of a stream until its end event. Once the stream has
// been open, it reconnects through the next gateway for as long as ctx lasts.
func watchStream[T any](ctx context.Context, client *Client, request *request, decode eventDecoder[T]) iter.Seq2[T, error] {
	return watchConnections(ctx, client, request, func(monotonic.Time) eventDecoder[T] { return decode })
}

// watchConnections is watch with one decoder for each connection. sentAt is no later than the gateway's receipt of the request.
func watchConnections[T any](ctx context.Context, client *Client, request *request, newDecoder func(sentAt monotonic.Time) eventDecoder[T]) iter.Seq2[T, error] {
	request.isStream = true
	return func(yield func(T, error) bool) {
		var zero T
		for wasOpen := false; ; {
			startedAt := time.Now()
			reply, _, err := client.sendWithFailover(ctx, request)
			for reply != nil {
				reader := &streamReader{ctx: ctx, client: client, request: request, reply: reply}
				err = readStream(reader, newDecoder(reply.sentAt), yield)
				reply, wasOpen = reader.replacement, true
				if errors.Is(err, errStreamDone) {
					return
				}
			}
			if ctx.Err() != nil || !wasOpen || !isTransient(err) {
				yield(zero, err)
				return
			}
			sleepUnlessDone(ctx, hedge.RetryDelay-time.Since(startedAt))
		}
	}
}

// readStream reads one connection's events. It returns errStreamDone, or why the stream broke.
func readStream[T any](reader *streamReader, decode eventDecoder[T], yield func(T, error) bool) error {
	defer reader.reply.closeStream()
	defer reader.client.monitorHealth(reader)()
	err := parseEvents(reader, func(name string, data []byte) error {
		switch name {
		case EventEnd:
			return errStreamDone
		case EventError:
			problem, err := decodeBody[Problem](data, nil)
			if err != nil {
				return err
			}
			return problem
		}
		value, isKnown, err := decode(name, data)
		if errors.Is(err, errStreamDelayed) {
			return err
		}
		if (isKnown || err != nil) && (!yield(value, err) || err != nil) {
			return errStreamDone
		}
		return nil
	})
	if !errors.Is(err, errStreamDone) {
		reader.client.policy.RecordBrokenStream(reader.reply.gatewayIndex)
	}
	return err
}

var errStreamDone = errors.New("stream is done")

// errStreamDelayed is the error with which a decoder asks for a new connection.
var errStreamDelayed = errors.New("stream's events arrive late")

// parseEvents calls handle for each complete event, and returns the first
// error of handle or of reader. data is valid only during the call.
func parseEvents(reader io.Reader, handle func(name string, data []byte) error) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxEventBytes)
	var name string
	var data []byte
	for scanner.Scan() {
		line := scanner.Bytes()
		if value, found := bytes.CutPrefix(line, []byte("event: ")); found {
			name = string(value)
		} else if value, found := bytes.CutPrefix(line, []byte("data: ")); found {
			data = append(data[:0], value...)
		} else if len(line) == 0 && name != "" {
			if err := handle(name, data); err != nil {
				return err
			}
			name, data = "", data[:0]
		}
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	return io.ErrUnexpectedEOF
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
