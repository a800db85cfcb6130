# A cursor of 0.4.0 applied a message that its program never got

**Found by** a model tester of memberships, on real processes (tapp-05, a variant of clients-07).

**Symptom.** While site b was cut off, message 2 targeted a zone of b, and message 4 that zone in every site. A robot of site a handled 1, 3 and 4 with `receive` of 0.4.0, and was transferred to b, which then made it a target of 2 and 4.
The `safety` message 2 became `applied` and `complete`, without a file or a gap notice.

**Cause.** A transferred node took a range without a membership for its own if the disk stored the range's last entry. Message 4 targeted both memberships.

**Fix.** The entry must have come from this disk: this start has handed it over, or an earlier start stored it and may have done so. The latter counts only if the sender has a commit, or for its first entry, which confirms no other.

**Cost.** On a transferred node, a program with an unnamed cursor gets a notice and loses its receipts if the node crashes before the sender's first commit is durable, and one range then spans several entries.

The case of a restart or of [another subscriber](unnamed-cursor-after-another-subscriber.md) was [fixed later](former-memberships.md).

**Test.** `TestUnnamedCursorIsFormerAlthoughTheDiskHasItsLastEntry`.
