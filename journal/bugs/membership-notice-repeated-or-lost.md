# The notice of a former membership repeated without end, or was lost

**Found by** a model tester of memberships, on real processes (tapp-02, tapp-03).

**Symptoms.**

- After a transfer, a program with `one_per_sender` answered the `passed` notice with `ID` or `ID:skipped`. It got the notice again at once, 200 times in 200 commits.
- A robot was enrolled again while two messages were unread. Its program got the first notice and stored the shortened cursor, and the node restarted. The sender's next message then came without a notice for those two.

**Causes.** An ID lacks the notice's first sequence, so the inbox took it for a range of the former membership, which a subscriber of one entry per sender answers with a repetition.
Without the mark of a transfer, only the node's memory knew that a second notice was due.

**Fixes.** For such a subscriber, the ID of the notice that it has got states that notice. The second notice is also due whenever the position ends a stated gap from sequence 1 that the disk lacks.

**Cost.** A wiped node whose cursor ends in an ordinary gap from sequence 1 can add a notice for the sequences of other devices.

**Tests.** `TestIDOfTheNoticeAnswersItForASubscriberOfOneEntryPerSender`, `TestSecondNoticeOfANewEnrollmentOutlastsARestart`.
