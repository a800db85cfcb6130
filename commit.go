package kernwick

import (
	"context"

	"github.com/kernwick/kernwick/internal/device/inbox"
)

// MaxStateBytes bounds the state of [Node.CommitState].
const MaxStateBytes = inbox.MaxStateBytes

// commitResult is the outcome of one commit. Closing done publishes err.
type commitResult struct {
	done chan struct{}
	err  error
}

// Commit lets the node delete the entries up to the position of cursor. It never deletes a message before.
// It reports as applied only those that cursor states as handled, so commit at least once in 16 calls of [Cursor.Skip] for a sender.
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

// Release is [Node.Commit] for a program that handles no entry of cursor since its last commit: none of them
// becomes applied. A program that also stores a cursor must pass those entries to [Cursor.Skip] there.
func (n *Node) Release(cursor Cursor) error {
	released := NewCursor(cursor.Gaps()...)
	for _, id := range cursor.IDs() {
		released.Skip(id)
	}
	return n.Commit(released)
}

// storeCommit keeps the stored state if state is nil.
func (n *Node) storeCommit(cursor Cursor, state []byte) error {
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	result := &commitResult{done: make(chan struct{})}
	err := n.daemon.Commit(importCursor(cursor), state, func(err error) {
		result.err = err
		close(result.done)
	})
	if err == nil {
		n.lastCommit.Store(result)
	}
	return err
}

// CountUncommitted returns the number of entries that the program has yet to commit, read
// or not. If it is 0 after a call of [Node.Health], the program has handled all that the node then held.
func (n *Node) CountUncommitted() int { return n.daemon.CountUncommitted() }

// Sync waits until the latest commit is durable, and returns the disk's error if it failed.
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
// The cursor states only the last entry of each sender: the node's disk has the earlier statements.
func (n *Node) Committed() (Cursor, []byte) {
	committed, state := n.daemon.GetCommitted()
	var cursor Cursor
	for sender, ranges := range committed {
		cursor.tree = cursor.tree.withPosition(position{string(sender), ranges})
	}
	return cursor, state
}
