# The C leaf applied a file that it never announced

A model tester of the devices killed the leaf just after it had stored a claim. No start printed that file's line, and the next acknowledgement made it `applied`.

The line followed the claim, and a claimed message is never offered again. It now precedes the claim. The cost is that a crash between the two repeats the line.
Test: `ConfirmsNothingFromAFailedSync` in `examples/c-leaf`, which now requires the line after a failure of each of the four syncs.
