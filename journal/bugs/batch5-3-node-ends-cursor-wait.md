# `kernwick node` did not wait for a wiped device's cursor

- **Found by:** a model tester of the fix of [K5](k5-bare-cursor.md).
- **Symptom:** A socket program presented a cursor with a gap 1 s after the start, and the message was already `delivered`.
- **Cause:** The command subscribes by itself, to warn of unread entries, and any subscription ended the wait. The fix had been tested only in the inbox.
- **Fix:** Without `--discard`, the command tracks unread entries without ending the wait.
- **Cost:** That of K5's fix now applies to this command too: up to 5 s after a wipe.
- **Test:** `TestWipedNodeWaitsForTheCursorOfASocketProgram`
