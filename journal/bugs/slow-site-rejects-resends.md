# A slow site that answered made resends fail (tsites-01)

**Found** by a model tester, on real processes. After a site had timed out twice, a resend with a label selector got a 409, "site b does not answer", for 5 s, although that site was healthy again.
So did a selector with a zone or site that the sender's ledger did not know. The bug was never released.

**Cause.** The leader [skips a slow site](../decisions/slow-sites.md), because most publishes can take its answer after the acceptance. These two kinds cannot, and the leader rejected them without having asked.

**Fix.** They wait for a slow site too (`SiteTable.RequiresAnswers`). Each can thus cost its sender one timeout, as it did before the skip existed.

**Tests.** `TestSlowSiteEvaluatesTheLabelsOfAResend` and `TestSlowSiteIsAskedAboutAnUnknownName` in `lab/systemtest`.

The skip was then [withdrawn](../decisions/slow-sites.md), with this fix and its tests.
