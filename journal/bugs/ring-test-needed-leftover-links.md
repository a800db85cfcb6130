# The test of a ring of established links depended on leftover links

`TestEstablishedLinksSurviveInARingOfOneWayLinks` failed once [a first boot waited 2 s](operator-5-wiped-former-voters.md).

**Cause.** A link survives in such a ring only if both its ends have a link to one gateway of the third site. The test never established those. With seed 1, the search for the first leaders had left them open.
Before the wait, the test failed with each of the seeds 2 to 12.

**Change.** The test now links every gateway to each leader before the ring begins. Its checks, limits and seed are unchanged. It passes with 12 of the seeds 1 to 16.

**Open.** With the other four, the remote message stays pending. That is the ring of K35, which `docs/promises.md` lists as a partition. `TestRingOfOneWayLinksCarriesMessagesAfterAnIdleStart` keeps the earlier workload, as an expected failure.
