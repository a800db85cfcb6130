# t-clients-7: a commit that had timed out lost a message

- **Found by:** a model tester of the device's socket. The second release has it too.
- **Symptom:** a program that commits its state with its cursor timed out while the node was paused, and resumed from `GET /v1/commit`. The node answered that before it executed the abandoned commit.
  It then deleted the message, and the program's next commit overwrote the only state that had it. The message was `applied`, and in no state.
- **Cause:** nothing ordered the requests of two connections.
- **Fix:** the node drops a commit whose client has closed the connection. That check and the commit are one step, which excludes reads of the commit. The Python example closes its connection on an error.
- **Rejected:** the order of accepted connections, which fails a valid commit beside another program's read; an expected cursor in the request, which existing programs do not send.
- **Cost:** a `poll` for each commit. A program that closes the connection without reading the answer may get those entries again. A release is still executed, so that no later commit reports its messages as applied.
- **Limit:** a program that gives up and leaves the connection open looks like one that still waits. The earlier Python example closes it only when the exception is freed.
- **Test:** `TestCommitIsDroppedIfItsClientHasClosedTheConnection`. The tester's script, which had failed in three of three runs, held in two with 150 timeouts each.

## An abandoned subscription (t-b20-2)

A model tester of that fix restarted a program while its node was paused. The dead connection's subscription was executed last, and ended the live one as replaced, so nobody read the inbox.
The second release has it too. A subscription now has the same check. Test: `TestSubscriptionOfAClosedConnectionReplacesNoOther`.
