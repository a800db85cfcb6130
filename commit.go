package kernwick

import (
	"context"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
)

// MaxStateBytes bounds the state of [Node.CommitState].
const MaxStateBytes = inbox.MaxStateBytes

// commitResult is the outcome of one commit. Closing done publishes err.
type commitResult struct {
	done chan struct{}
	err  error
}

// Commit tells the node that the entries up to cursor are handled. The node then
// reports those messages as applied, and deletes them. It never deletes a message before.
//
// Commit does not block: the node batches commits and stores them within about
// half a second. Call [Node.Sync] to wait for that. The state of [Node.CommitState] stays.
func (n *Node) Commit(cursor Cursor) error { return n.storeCommit(cursor, nil) }

// CommitState is [Node.Commit], and stores the program's state in the same
// record. After a crash, [Node.Committed] returns a state and a cursor that
// belong together, so each entry affects the state exactly once. An empty or nil state erases the stored one.
func (n *Node) CommitState(cursor Cursor, state []byte) error {
	if state == nil {
		state = []byte{}
	}
	return n.storeCommit(cursor, state)
}

// storeCommit keeps the stored state if state is nil.
func (n *Node) storeCommit(cursor Cursor, state []byte) error {
	return n.trackCommit(func(done func(error)) error { return n.daemon.Commit(n.presentCursor(cursor), state, done) })
}

// trackCommit makes [Node.Sync] wait for the commit that start submits.
func (n *Node) trackCommit(start func(done func(error)) error) error {
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	result := &commitResult{done: make(chan struct{})}
	err := start(func(err error) {
		result.err = err
		close(result.done)
	})
	if err == nil {
		n.lastCommit.Store(result)
	}
	return err
}

// Release moves the committed cursor forward and lets the node delete the entries, as
// [Node.Commit] does, but never reports them as applied. It is for a program that
// forwards messages without learning whether they were handled. It also withholds
// reports that are still unsent for earlier messages of those senders. The stored state stays.
//
// The text of cursor, and of each cursor that is presented later, then includes the release, so that it outlasts the
// node's disk. A program that stores its cursor before this call, and also commits it, uses [Cursor.Release].
func (n *Node) Release(cursor Cursor) error {
	return n.trackCommit(func(done func(error)) error {
		err := n.daemon.Release(n.presentCursor(cursor), done)
		cursor.noteReleases(n.daemon.GetReleased())
		return err
	})
}

// CountUncommitted returns the number of entries that the program has yet to commit, read
// or not. If it is 0 after a call of [Node.Health], the program has handled all that the node then held.
func (n *Node) CountUncommitted() int { return n.daemon.CountUncommitted() }

// Sync waits until the latest commit or release is durable, and returns the disk's error if it failed.
func (n *Node) Sync(ctx context.Context) error {
	result := n.lastCommit.Load()
	if result == nil {
		return nil
	}
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return ctx.Err()
	case <-n.daemon.Done():
		return n.daemon.Err()
	}
}

// Committed returns the cursor and the state of the latest commit. Both are empty on a new disk.
// Like one of [NewCursor], the cursor does not show which entries were handled: only this disk knows that.
func (n *Node) Committed() (Cursor, []byte) {
	positions, state := n.daemon.GetCommitted()
	var cursor Cursor
	for sender, serial := range positions {
		cursor.skipThrough(exportID(message.ID{Sender: sender, Serial: serial}))
	}
	return cursor, state
}

// presentCursor adds the node's releases to cursor, tells the node where cursor has or may have gaps, and returns its positions.
func (n *Node) presentCursor(cursor Cursor) inbox.Cursor {
	cursor.noteReleases(n.daemon.GetReleased())
	positions, gaps := importCursor(cursor)
	n.daemon.NoteGaps(gaps)
	n.daemon.NoteMarks(cursor.listMarks())
	n.daemon.NoteEpochEnds(cursor.listEpochEnds())
	return positions
}
