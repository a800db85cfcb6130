# Claims of a lost member confirmed for its successor

A model tester of the operator's tools restored voters from a backup that lacked running robots, and enrolled new ones at their indexes. Robots that never started became `delivered`, in two ways.

**Cause.** [Fingerprints](review-1-forked-rosters.md) were taken from the roster when a claim was sent, not when it was made.

- A relay archived the claims of a closed session by index alone, and repeated them once it had the new roster.
- A gateway's queue held claims for 40 ms, during which the new roster could arrive.

**Fix.** A session and its archive keep the member's fingerprint, and report nothing once the roster has another. A queue drops the claims of each index that was replaced since it was last sent.

**Cost.** A successor's first receipt can wait 2 s for the replay.

Tests: `TestClaimsOfAReplacedMemberAreNotRepeatedForItsSuccessor`, `TestQueuedClaimOfAReplacedMemberIsNotForwarded`.
