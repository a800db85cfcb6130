# A wiped node applied a message that the application got only as a gap

This was [known](cursor-gaps.md), and a model tester of histories showed it on real processes: a cursor of bare IDs had the same text as one without gaps.

A cursor that a program has advanced entry by entry now ends with `ID:handled`, and every frame has such a `position`. Through a bare ID, or one given to `NewCursor`, a node reports as `applied`
only what it has handed over from its present disk.

The cost: after a wipe, messages before a bare ID are not applied again, so a clearance at `level=applied` needs a new closure message. That includes cursors stored by earlier releases.

What remains:

- Such a message is still `delivered`, which is true of the node, and clears at that level. Refusing it would be a wrong answer for a message that the program did handle, and the two cursors are equal.
- A node does not store which entries it has handed over. If it fetches the message after the wipe and restarts before a bare cursor is committed, the message is applied.

Test: `TestBareIDDoesNotApplyAGapAfterAWipe`.
