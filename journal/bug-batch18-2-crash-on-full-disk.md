# batch18-2: a delivered closure is unreadable after a crash on a full disk (open)

- **Found by:** a model tester of the inbox. The second release has it too.
- **Symptom:** after SIGKILL and a start on a full disk, the closure is unreadable until space is freed. The robot is not ready, and blocks its zone.
- **Cause:** not traced. Probably the last batch, which has no proof of its sync, is handed over only once it has been copied.
- **Fix and test:** none yet.
