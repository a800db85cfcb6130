package kernwick

import (
	"context"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/daemon"
)

// MaxStateBytes bounds the state of [Node.CommitState].
const MaxStateBytes = inbox.MaxStateBytes

// maxReusedSenderCount bounds Node.changedRanges, because clearing a map takes time for its largest size.
const maxReusedSenderCount = 8

// Commit lets the node delete the entries up to the position of cursor. It never deletes a message before.
// A skip passes no other entry: it takes effect once the earlier ones are committed. The position never moves back, and the
// first commit that passes a message is final. It reports as applied only those that cursor states as handled. It then shortens cursor in place: it joins the
// ranges between which no message targeted the device, and keeps only the last 32 of each sender that a durable commit has.
//
// Commit does not block: the node batches commits and stores them within about
// half a second. Call [Node.Sync] to wait for that. The state of [Node.CommitState] stays.
func (n *Node) Commit(cursor Cursor) error { return n.storeCommit(cursor, daemon.Commit{}) }

// CommitState is [Node.Commit], and stores the program's state in the same
// record. After a crash, [Node.Committed] returns a state and a cursor that
// belong together, so each entry affects the state exactly once. An empty or nil state erases the stored one.
// An older cursor therefore moves the position back, unless it has only skips for that sender, or only skips have followed it.
// A skipped entry that still waits for an earlier one arrives again after a crash, whatever state has recorded of it.
func (n *Node) CommitState(cursor Cursor, state []byte) error {
	if state == nil {
		state = []byte{}
	}
	return n.storeCommit(cursor, daemon.Commit{State: state})
}

// Release is [Node.Commit] for a program that handles no entry of cursor since its last commit: none of them becomes applied.
// cursor then has them as skipped. A program that stores its cursor before this call must pass those entries to [Cursor.Skip].
func (n *Node) Release(cursor Cursor) error {
	return n.storeCommit(cursor, daemon.Commit{IsRelease: true})
}

// storeCommit passes only the senders that have changed since the last commit, so that idle ones cost nothing.
func (n *Node) storeCommit(cursor Cursor, commit daemon.Commit) error {
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	changes := make([]*position, 0, maxReusedSenderCount)
	cursor.tree.visitChanges(n.committedTree, func(p *position) { changes = append(changes, p) })
	if len(changes) == 0 && cursor.tree != nil {
		changes = append(changes, &cursor.tree.position) // An empty cursor would mean to write at once.
	}
	commit.Cursor = n.changedRanges
	if len(changes) > maxReusedSenderCount {
		commit.Cursor = make(inbox.Cursor, len(changes))
	}
	defer clear(commit.Cursor)
	for _, p := range changes {
		commit.Cursor[message.Sender(p.sender)] = p.ranges.listRanges()
	}
	isDivergent, err := n.daemon.Commit(commit)
	if err != nil {
		return err
	}
	for _, p := range changes {
		p.ranges.storeSummary(commit.Cursor[message.Sender(p.sender)])
	}
	if n.committedTree = cursor.tree; isDivergent {
		n.committedTree = nil // The same cursor moves the position if it is committed with a state, or released.
	}
	return nil
}

// CountUncommitted returns the number of entries that the program has yet to commit, read
// or not. If it is 0 after a call of [Node.Health], the program has handled all that the node then held.
func (n *Node) CountUncommitted() int { return n.daemon.CountUncommitted() }

// Sync waits until the latest commit is durable, and returns the disk's error if it failed.
func (n *Node) Sync(ctx context.Context) error { return n.daemon.WaitForCommit(ctx) }

// Committed returns the cursor and the state of the latest commit. Both are empty on a new disk.
// The cursor states only the last entry of each sender: the node's disk has the earlier statements.
func (n *Node) Committed() (Cursor, []byte) {
	committed, state := n.daemon.GetCommitted()
	var cursor Cursor
	for sender, ranges := range committed {
		cursor.tree = cursor.tree.withPosition(position{string(sender), newRangeList(ranges)})
	}
	return cursor, state
}
