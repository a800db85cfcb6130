# A wiped site rejected an added site for good

A model tester of the operator's tools added site b, and restarted all gateways of site a with empty disks. Messages to the whole fleet were then `complete` without b's robots.

**Cause.** `rosters.bin` predates site b, and a gateway rejected every certificate of a site that it did not know.

**Fix.** Such a gateway counts as [unlisted](bug-operator-5-wiped-former-voters.md). Its roster of its own site is adopted if a second one agrees, or after 1 s in which no listed gateway has supplied one, since a site may have a single gateway.

**Cost.** The key of a removed gateway of an added site can mislead a wiped gateway that reaches no listed one for 1 s.

**Open.** Until a gateway of b reaches site a, its files equal those of a fleet with one site, and messages are complete without b.

**Test.** `TestWipedSiteLearnsASiteThatItsRostersFileLacks`.
