# A wiped site rejected an added site for good

A model tester of the operator's tools added site b, and restarted all gateways of site a with empty disks. Messages to the whole fleet were then `complete` without b's robots.

**Cause.** `rosters.bin` predates site b, and a gateway rejected every certificate of a site that it did not know.

**Fix.** Such a gateway counts as [unlisted](bug-operator-5-wiped-former-voters.md). Its roster of its own site is adopted if a second one agrees, or after 1 s in which no listed gateway has supplied one, since a site may have a single gateway.

**Cost.** The key of a removed gateway of an added site can mislead a wiped gateway that reaches no listed one for 1 s.

**While site b is unreachable,** only a file can tell site a about it. `known-rosters.bin` does after the loss of `data`: on real processes, `GET /v1/sites/b` was then a 200 and a message stayed `pending`.
Without that file, as on machines that are reinstalled from the fleet directory, they were a 404 and `complete`. `sites add` therefore also adds the site to each gateway's `rosters.bin` in the fleet directory.

**Open.** If every gateway of site a starts from files that predate the addition, and none of another site is reachable, they equal those of a fleet without b. Site b is then a 404, and messages are complete without it.
That includes the fleet directory, for a site that an earlier release added.

**Tests.** `TestWipedSiteLearnsASiteThatItsRostersFileLacks`, `TestGatewayReinstalledFromTheFleetDirectoryKnowsAnAddedSite`, and the expected failure `TestWipedSiteDoesNotCompleteWithoutAnUnreachableAddedSite`.
