package kernwick

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/model/message"
)

// position is the part of a cursor that concerns one sender.
type position struct {
	sender string
	serial message.Serial
	// epochEnds has the last entry of each of the latest epochs before that of serial, in order. The array is immutable.
	epochEnds []message.Serial
	// unverified is at or before serial. Through it, the cursor does not show which messages the program has handled.
	unverified message.Serial
	// gaps are disjoint, ascend, and end at or before serial. The array is immutable.
	gaps []ID
	// released is the last entry that must not be reported as applied.
	released message.Serial
	// nodeRelease has the last release that a node has reported. It is a fact about
	// the device, so all positions that descend from one Advance share it.
	nodeRelease *atomic.Pointer[message.Serial]
}

// positionTree is an immutable treap, ordered by sender. An update copies one path, so
// copies of a Cursor are independent and Advance takes logarithmic time. nil is the empty tree.
type positionTree struct {
	position
	priority    uint64
	left, right *positionTree
}

var prioritySeed = maphash.MakeSeed()

// findPosition returns the position of sender, which has the zero serial if the tree lacks it.
func (t *positionTree) findPosition(sender string) position {
	switch {
	case t == nil:
		return position{sender: sender}
	case sender == t.sender:
		return t.position
	case sender < t.sender:
		return t.left.findPosition(sender)
	}
	return t.right.findPosition(sender)
}

// withPosition returns a tree that contains newPosition. Its root is always a new node.
func (t *positionTree) withPosition(newPosition position) *positionTree {
	if t == nil {
		return &positionTree{position: newPosition, priority: maphash.String(prioritySeed, newPosition.sender)}
	}
	root := new(*t)
	switch {
	case newPosition.sender == t.sender:
		root.position = newPosition
	case newPosition.sender < t.sender:
		child := t.left.withPosition(newPosition)
		root.left = child
		if child.priority > root.priority {
			root.left, child.right = child.right, root
			return child
		}
	default:
		child := t.right.withPosition(newPosition)
		root.right = child
		if child.priority > root.priority {
			root.right, child.left = child.left, root
			return child
		}
	}
	return root
}

// visitPositions calls visit in order of sender.
func (t *positionTree) visitPositions(visit func(*position)) {
	if t != nil {
		t.left.visitPositions(visit)
		visit(&t.position)
		t.right.visitPositions(visit)
	}
}
