package kernwick

import "hash/maphash"

// position is the part of a cursor that concerns one sender.
type position struct {
	sender string
	// ranges is not nil.
	ranges *rangeList
}

// positionTree is an immutable treap, ordered by sender. An update copies one path, so
// copies of a Cursor are independent and Advance takes logarithmic time. nil is the empty tree.
type positionTree struct {
	position
	priority    uint64
	left, right *positionTree
}

var prioritySeed = maphash.MakeSeed()

// findRanges returns the ranges of sender, or nil.
func (t *positionTree) findRanges(sender string) *rangeList {
	switch {
	case t == nil:
		return nil
	case sender == t.sender:
		return t.ranges
	case sender < t.sender:
		return t.left.findRanges(sender)
	}
	return t.right.findRanges(sender)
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

// visitChanges calls visit for each position that differs from its sender's in base. It skips the subtrees that
// the two share, so it takes logarithmic time for each change of a tree that is derived from base.
func (t *positionTree) visitChanges(base *positionTree, visit func(*position)) {
	switch {
	case t == nil || t == base:
	case base != nil && t.sender == base.sender:
		t.left.visitChanges(base.left, visit)
		if t.ranges != base.ranges {
			visit(&t.position)
		}
		t.right.visitChanges(base.right, visit)
	default:
		t.visitPositions(func(p *position) {
			if p.ranges != base.findRanges(p.sender) {
				visit(p)
			}
		})
	}
}
