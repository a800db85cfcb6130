# A rejected `set-voters` made the voters diverge during an upgrade

A model tester of the operator's tools named two voters while one still ran the first release. The answer was 422, yet a closure
was later confirmed by robots that held another message under its ID.

The leader proposed the names plus the leaving voters, and the minimum was checked only on apply. The first release counts the
leaving voters, so it accepted the command. The reverse happens in a ledger of one or two voters, where it rejects the second command.

Until the ledger has settings, `planVoterChange` now refuses each change that has leaving voters and fewer than three names. With three or
more, both releases decide both commands alike. The cost: a ledger of one or two voters cannot replace one until all are upgraded.

Test: `TestVoterChangeThatTheFirstReleaseCountsDifferentlyIsNotProposed`.
