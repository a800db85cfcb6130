package link

import (
	"context"
	"log/slog"

	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// The log levels below slog.LevelDebug. A link reads the logger's level once, when it opens.
const (
	// LevelMessage logs each message that is queued or received.
	LevelMessage = slog.LevelDebug - 4
	// LevelPacket also logs each packet, with the state of the sender's windows.
	LevelPacket = slog.LevelDebug - 8
)

// TracedMessage is the value of the log attribute "message".
type TracedMessage []byte

// tracer logs the messages and packets of one link.
type tracer struct {
	connection *connection
	sender     *sender
	logger     *slog.Logger
	peerName   string
	isTraced   bool
}

func (t *tracer) writeTrace(level slog.Level, event string, attributes ...slog.Attr) {
	t.logger.LogAttrs(context.Background(), level, event, append([]slog.Attr{slog.String("peer", t.peerName)}, attributes...)...)
}

func (t *tracer) traceMessage(event string, class Class, firstPart []byte, size int) {
	if t.isTraced && class != tunnelLane {
		t.writeTrace(LevelMessage, event, slog.Int("class", int(class)), slog.Int("bytes", size),
			slog.Any("message", append(TracedMessage{}, firstPart...)))
	}
}

func (t *tracer) traceSentPacket(event string, number uint32, packet *sentPacket) {
	if t.isTraced {
		t.writeTrace(LevelPacket, event, slog.Int64("number", int64(number)), slog.String("frames", packet.kinds.String()),
			slog.Int("class", int(packet.class)), slog.Int("bytes", int(packet.size)),
			slog.Int64("in_flight", t.sender.flight.bytes), slog.Int64("overtaken", t.sender.flight.overtaken.bytes),
			slog.Int64("window", t.sender.allowance.Grant.Window), slog.Int64("rate", t.sender.allowance.Grant.BytesPerSecond),
			slog.Int64("delay_window", t.sender.delayWindow.Size()), slog.Int64("rtt_ms", t.sender.rtt.Smoothed().Milliseconds()),
			slog.Int64("base_rtt_ms", t.sender.rtt.Base().Milliseconds()), slog.Int64("probe_timeout_ms", t.sender.rtt.ProbeTimeout().Milliseconds()), slog.Any("via", t.connection.path.via))
	}
}

func (t *tracer) traceReceivedPacket(number uint32, packet *frame.Packet) {
	if t.isTraced {
		t.writeTrace(LevelPacket, "received packet", slog.Int64("number", int64(number)), slog.String("frames", packet.Kinds.String()))
	}
}
