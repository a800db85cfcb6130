# Gaps in the cursor

**Problem.** A model review made an isolated robot's decoder reject a closure, wiped the node, and restarted it with a decoder
that accepts. The application's cursor covered the closure, so the node fetched it, confirmed it and reported it as applied.
The application had only ever seen a gap notice. After the wipe, only the application can know that.

| Option | Result |
|---|---|
| Never confirm what a cursor ahead of the disk covers | Always true, but each wiped robot then blocks every message clearance until the closure is published again. |
| Let the ledger accept such a receipt only if it already has `delivered` | Needs a new claim in wire format v1, and a message whose first receipt was lost stays pending. |
| Hand over a gap only after the ledger has the refusal | v1 has no such acknowledgement, and later messages would wait for another site. |
| Mark the text of a gap's ID | A cursor keeps only the last ID, so the next message erases the mark. |
| **The cursor records its gaps** | Chosen. The other four were rejected by reasoning, and not built. |

A cursor without gaps has its earlier text. Go programs need no change, because `Advance(entry.ID)` sees `GapStart`. The node
refuses a message in a gap, so that the publisher gets a final state. It stores the ranges until it has passed them,
since it may restart and fetch before the application returns.

A sender keeps 16 gaps. At first the oldest simply merged, on the guess that so many are rare. The promise check then found 55 messages
that were never applied: a paused device got 20 expired gaps between live messages within one commit, and the merged gap covered those messages.
Now an expired gap is dropped first, and a gap never affects a message that this disk handed over.

Two cases remain. A cursor that a program rebuilds from IDs is indistinguishable from one without gaps. And a node confirms without
waiting for an application, so it can claim `delivered` before it has seen the cursor; it then never claims `applied`.
`WithCursor`, or a commit before the first verdict on the socket, avoids the second.

**A late cursor.** The node replaced its claim but did not send the refusal, and the ledger ignored a refusal after a confirmation, so the
message kept clearing its zone. The node now sends it at once. The peer stays `delivered`, since states are final, but the ledger records the
refusal for that start, which then blocks as `refused`. Only removing the confirmation would not do, because a relay repeats the earlier claim
every 2 s. Zones need none of this: their state and payloads are published again after each start, beyond any cursor.

**Copies.** A `Cursor` was a map, so advancing a copy advanced the original, which could commit an unhandled entry. Copying on
write takes time in proportion to the senders for each entry. An immutable treap takes 1.0 µs and 700 B per `Advance` with 200
senders, against 35 ns for the map (one run on a shared AMD EPYC).
