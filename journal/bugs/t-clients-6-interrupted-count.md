# t-clients-6: an interrupted `receive --count` exited with 0

- **Found by:** a model tester of the clients. The second release has it too.
- **Symptom:** after SIGTERM, with 1 of 3 files, `receive --count 3 && next` went on.
- **Cause:** every signal counted as an orderly end, which is right only without a count.
- **Fix:** with a count that is not reached, it exits with 1.
- **Test:** `TestInterruptedReceiveFailsOnlyWithACount`. The tester's script passes.
