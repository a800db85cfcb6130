package devicecli

import (
	"bytes"
	"io"
	"log/slog"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxQueuedLineCount = 1024
)

// logWriter never blocks, because the node logs under its lock. It drops the lines that exceed its queue.
type logWriter struct {
	// lines ends with nil.
	lines        chan []byte
	droppedCount atomic.Uint64
	finished     chan struct{}
}

// startLogger returns a logger that neither a stalled nor an exited reader of output can stop. Call flush last.
func startLogger(output io.Writer, newHandler func(io.Writer) slog.Handler) (logger *slog.Logger, flush func()) {
	// The runtime would end the process after EPIPE on standard error.
	signal.Ignore(syscall.SIGPIPE)
	writer := &logWriter{lines: make(chan []byte, maxQueuedLineCount), finished: make(chan struct{})}
	go writer.copyLines(output, slog.New(newHandler(output)))
	return slog.New(newHandler(writer)), writer.flushLines
}

func newTextHandler(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) }

func (w *logWriter) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

func (w *logWriter) copyLines(output io.Writer, directLogger *slog.Logger) {
	defer close(w.finished)
	for line := <-w.lines; line != nil; line = <-w.lines {
		_, _ = output.Write(line) // A failure of the log has no other destination.
		if count := w.droppedCount.Swap(0); count > 0 {
			directLogger.Warn("log lines were dropped, because standard error was not read", "count", count)
		}
	}
}

func (w *logWriter) flushLines() {
	go func() { w.lines <- nil }()
	select {
	case <-w.finished:
	case <-time.After(logFlushTimeout):
	}
}
