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

func (l *Link) writeTrace(level slog.Level, event string, attributes ...slog.Attr) {
	l.endpoint.logger.LogAttrs(context.Background(), level, event, append([]slog.Attr{slog.String("peer", l.peer.name)}, attributes...)...)
}

func (l *Link) traceMessage(event string, class Class, firstPart []byte, size int) {
	if l.isTraced && class != tunnelLane {
		l.writeTrace(LevelMessage, event, slog.Int("class", int(class)), slog.Int("bytes", size), slog.Any("message", append(TracedMessage{}, firstPart...)))
	}
}

func (l *Link) traceSentPacket(event string, number uint32, packet *sentPacket) {
	if l.isTraced {
		l.writeTrace(LevelPacket, event, slog.Int64("number", int64(number)), slog.String("frames", packet.kinds.String()), slog.Int("class", int(packet.class)),
			slog.Int("bytes", int(packet.size)), slog.Int64("in_flight", l.flight.bytes), slog.Int64("overtaken", l.flight.overtaken.bytes),
			slog.Int64("window", l.allowance.Grant.Window), slog.Int64("rate", l.allowance.Grant.BytesPerSecond),
			slog.Int64("delay_window", l.delayWindow.Size()), slog.Int64("rtt_ms", l.rtt.Smoothed().Milliseconds()),
			slog.Int64("probe_timeout_ms", l.rtt.ProbeTimeout().Milliseconds()), slog.Any("via", l.path.via))
	}
}

func (l *Link) traceReceivedPacket(number uint32, packet *frame.Packet) {
	if l.isTraced {
		l.writeTrace(LevelPacket, "received packet", slog.Int64("number", int64(number)), slog.String("frames", packet.Kinds.String()))
	}
}
