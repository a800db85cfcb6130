# The C leaf applied a file that it never announced

A model tester of the devices killed the leaf just after it had stored a claim. No start printed that file's line, and the next acknowledgement made it `applied`.

The line followed the claim, and a claimed message is never offered again. It now precedes the claim. The cost is that a crash between the two repeats the line.
Test: `ConfirmsNothingFromAFailedSync` in `examples/c-leaf`, which now requires the line after a failure of each of the four syncs.

The tester's script read the claims file after the first line, which now precedes that file. It waits for both, and still finds 24 of 300 with the earlier leaf.

A model tester of the connectors then crashed leaf and application together while the line was in the pipe, with the same result. Each start now announces every file after the sender's last acknowledged one.
The cost: a program that neither acknowledges nor removes its files gets their lines again at each start. Test: `RepeatsAnUnacknowledgedFile`.
