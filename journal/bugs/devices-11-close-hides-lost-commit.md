# Close hid a lost commit

A model tester of the devices called `CommitState` and `Close` on a full disk. Both returned nil, and the next start had an empty cursor.

The engine only logged a failed write, and a log that was already failing reported none. The inbox now checks whether the record of the application's last commit is durable, and `Close` returns the error.
So `kernwick node` exits with 1 in that case. Test: `TestCloseReportsACommitThatItCannotStore`.
