package application

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"sync"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

const (
	// readBufferBytes is the unit in which a large payload streams from the node's disk.
	readBufferBytes = 32 << 10
	// maxBatchBytes is the length from which lines are written although more entries wait.
	maxBatchBytes = 4 << 10
)

// Run appends a line to the log at logPath for each entry of node, until ctx
// ends or the node stops. It resumes after the entries that the log already has.
// commitDelay is the time from the first uncommitted entry until the log is synced and the cursor committed.
// hasEntries reports whether the node has an entry to read.
func Run(ctx context.Context, node *kernwick.Node, logPath string, commitDelay time.Duration, hasEntries func() bool) error {
	writer, err := recoverLog(logPath)
	if err != nil {
		return fmt.Errorf("application log %s: %w", logPath, err)
	}
	subscription, err := node.Subscribe(writer.cursor)
	if err != nil {
		return errors.Join(err, writer.file.Close())
	}
	// The last incarnation may have been killed between a line and its commit.
	if writer.size > 0 {
		writer.scheduleCommit()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		writer.runCommitter(ctx, node, commitDelay)
		cancel()
	}()
	err = writer.logEntries(ctx, subscription, hasEntries)
	return errors.Join(err, writer.commitCursor(node, true))
}

// logWriter uses package aio, as the node does, so that the lab adds few wake-ups to those that it measures.
type logWriter struct {
	file *os.File
	// size is the length of file.
	size int64
	// scheduled holds a value while a commit is due. An idle application therefore never wakes.
	scheduled chan struct{}

	cursorMutex sync.Mutex
	// cursor follows every line that has been written.
	cursor kernwick.Cursor

	commitMutex sync.Mutex
	// commitErr is the first failure, or os.ErrClosed after the last commit. A failed sync is never retried.
	commitErr error
}

// recoverLog opens the log, cuts off a torn tail, and recovers the cursor that follows its entries.
func recoverLog(path string) (*logWriter, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	writer := &logWriter{file: file, scheduled: make(chan struct{}, 1)}
	writer.size, err = parseLog(file, func(record *Record) (err error) {
		id := kernwick.ID{Sender: record.Sender, Epoch: record.Epoch, Sequence: record.LastSequence, GapStart: record.FirstSequence}
		if !record.Gap {
			id, err = kernwick.ParseID(record.ID)
		}
		writer.cursor.Advance(id)
		return err
	})
	// A real power loss can leave zeros among the unsynced lines, which were never committed.
	if err == nil || errors.Is(err, errInvalidLine) {
		err = file.Truncate(writer.size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

func (w *logWriter) logEntries(ctx context.Context, subscription *kernwick.Subscription, hasEntries func() bool) error {
	var recorder Recorder
	var lines []byte
	var ids []kernwick.ID
	for {
		// The lines of one burst share a write. A kill loses them together with their part of the cursor.
		if len(lines) > 0 && (len(lines) >= maxBatchBytes || !hasEntries()) {
			if err := w.appendLines(lines, ids); err != nil {
				return err
			}
			lines, ids = lines[:0], ids[:0]
		}
		entry, err := subscription.Next(ctx)
		if err != nil && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		record, err := recorder.Describe(entry)
		if errors.Is(err, kernwick.ErrCorrupt) {
			continue // The node fetches the message again, and then repeats it.
		} else if err != nil {
			return err
		}
		lines, ids = record.appendLine(lines), append(ids, entry.ID)
	}
}

func (w *logWriter) appendLines(lines []byte, ids []kernwick.ID) error {
	if _, err := aio.WriteAt(w.file, lines, w.size); err != nil {
		return err
	}
	w.size += int64(len(lines))
	w.cursorMutex.Lock()
	for _, id := range ids {
		w.cursor.Advance(id)
	}
	w.cursorMutex.Unlock()
	w.scheduleCommit()
	return nil
}

func (w *logWriter) scheduleCommit() {
	select {
	case w.scheduled <- struct{}{}:
	default:
	}
}

// runCommitter returns when ctx has ended or a commit has failed.
func (w *logWriter) runCommitter(ctx context.Context, node *kernwick.Node, commitDelay time.Duration) {
	for {
		select {
		case <-w.scheduled:
		case <-ctx.Done():
			return
		}
		aio.Sleep(commitDelay)
		// This commit covers the entries that arrived during the delay.
		select {
		case <-w.scheduled:
		default:
		}
		if w.commitCursor(node, false) != nil {
			return
		}
	}
}

// commitCursor makes the lines durable first, because the node then deletes their messages. If isLast, it closes the log.
func (w *logWriter) commitCursor(node *kernwick.Node, isLast bool) error {
	w.commitMutex.Lock()
	defer w.commitMutex.Unlock()
	w.cursorMutex.Lock()
	cursor := w.cursor.Clone()
	w.cursorMutex.Unlock()
	if w.commitErr == nil {
		w.commitErr = aio.SyncData(w.file)
	}
	if w.commitErr == nil {
		w.commitErr = node.Commit(cursor)
	}
	err := w.commitErr
	if isLast {
		w.commitErr = os.ErrClosed
		return errors.Join(err, w.file.Close())
	}
	return err
}

// Recorder turns entries into records. The zero value is ready for use.
type Recorder struct {
	digest hash.Hash
	buffer []byte
}

// Describe reads the payload of entry, and returns its line of the log.
func (r *Recorder) Describe(entry kernwick.Entry) (Record, error) {
	if gap := entry.Gap; gap != nil {
		return Record{
			Gap: true, Sender: gap.Sender, Epoch: gap.Epoch,
			FirstSequence: gap.FirstSequence, LastSequence: gap.LastSequence, Reason: string(gap.Reason),
		}, nil
	}
	if r.digest == nil {
		r.digest, r.buffer = sha256.New(), make([]byte, readBufferBytes)
	}
	r.digest.Reset()
	size, err := io.CopyBuffer(r.digest, entry.Message.Payload, r.buffer)
	if err != nil {
		return Record{}, fmt.Errorf("read the payload of %s: %w", entry.ID, err)
	}
	return Record{
		ID: entry.ID.String(), Sender: entry.ID.Sender, Sequence: entry.ID.Sequence,
		Size: uint64(size), SHA256: hex.EncodeToString(r.digest.Sum(r.buffer[:0])),
	}, nil
}
