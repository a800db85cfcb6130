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
)

const (
	// commitDelay is the time from the first uncommitted entry until the log is synced and the cursor committed.
	commitDelay = time.Second
	// readBufferBytes is the unit in which a large payload streams from the node's disk.
	readBufferBytes = 32 << 10
)

// Run appends a line to the log at logPath for each entry of node, until ctx
// ends or the node stops. It resumes after the entries that the log already has.
func Run(ctx context.Context, node *kernwick.Node, logPath string) error {
	file, cursor, err := recoverLog(logPath)
	if err != nil {
		return fmt.Errorf("application log %s: %w", logPath, err)
	}
	defer file.Close()
	subscription, err := node.Subscribe(cursor)
	if err != nil {
		return err
	}
	writer := &logWriter{file: file, cursor: cursor, scheduled: make(chan struct{}, 1)}
	// The last incarnation may have been killed between a line and its commit.
	if len(cursor.IDs()) > 0 {
		writer.scheduleCommit()
	}
	ctx, cancel := context.WithCancel(ctx)
	committerResult := make(chan error)
	go func() {
		err := writer.runCommitter(ctx, node)
		cancel()
		committerResult <- err
	}()
	err = writer.logEntries(ctx, subscription)
	cancel()
	return errors.Join(err, <-committerResult, writer.commit(node))
}

// recoverLog opens the log for appending, cuts off a torn tail, and returns the cursor that follows its entries.
func recoverLog(path string) (*os.File, kernwick.Cursor, error) {
	var cursor kernwick.Cursor
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, cursor, err
	}
	validBytes, err := parseLog(file, func(record *Record) (err error) {
		id := kernwick.ID{Sender: record.Sender, Epoch: record.Epoch, Sequence: record.LastSequence}
		if !record.Gap {
			id, err = kernwick.ParseID(record.ID)
		}
		cursor.Advance(id)
		return err
	})
	// A real power loss can leave zeros among the unsynced lines, which were never committed.
	if err == nil || errors.Is(err, errInvalidLine) {
		err = file.Truncate(validBytes)
	}
	if err != nil {
		return nil, cursor, errors.Join(err, file.Close())
	}
	return file, cursor, nil
}

type logWriter struct {
	file *os.File
	// scheduled holds a value while a commit is due. An idle application therefore never wakes.
	scheduled chan struct{}

	mutex sync.Mutex
	// cursor follows every line that has been written.
	cursor kernwick.Cursor
}

func (w *logWriter) logEntries(ctx context.Context, subscription *kernwick.Subscription) error {
	var recorder Recorder
	var line []byte
	for {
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
		line = record.appendLine(line[:0])
		if _, err := w.file.Write(line); err != nil {
			return err
		}
		w.mutex.Lock()
		w.cursor.Advance(entry.ID)
		w.mutex.Unlock()
		w.scheduleCommit()
	}
}

func (w *logWriter) scheduleCommit() {
	select {
	case w.scheduled <- struct{}{}:
	default:
	}
}

func (w *logWriter) runCommitter(ctx context.Context, node *kernwick.Node) error {
	for {
		select {
		case <-w.scheduled:
		case <-ctx.Done():
			return nil
		}
		select {
		case <-time.After(commitDelay):
		case <-ctx.Done():
			return nil
		}
		// This commit covers the entries that arrived during the delay.
		select {
		case <-w.scheduled:
		default:
		}
		if err := w.commit(node); err != nil {
			return err
		}
	}
}

// commit makes the lines durable first, because the node then deletes their messages.
func (w *logWriter) commit(node *kernwick.Node) error {
	w.mutex.Lock()
	cursor := w.cursor.Clone()
	w.mutex.Unlock()
	if err := w.file.Sync(); err != nil {
		return err
	}
	return node.Commit(cursor)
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
