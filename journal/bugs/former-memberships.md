# A former membership left no notice, or its cursor confirmed a message (unnamed-cursor, omitted-sender)

A model tester showed the first variants on real processes, and a model review of [memberships](../decisions/cursor-membership.md) found the others.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a new enrollment of the name, a cursor without a membership counted as the present one, also behind the bridge | Only `members transfer` marked the credentials | Every issuer marks them if a roster has a removed member of that name | `TestCredentialsShowThatTheNameHadAnotherMembership` |
| A sender that the cursor omitted got no notice | Only the bridge got one for every sender | On a marked node, each sender's first entry follows a notice | `TestSenderThatTheCursorOmitsGetsANoticeAfterATransfer` |
| After a restart or another subscriber, such a cursor applied a message that it only spanned | One range that ended at a stored entry made itself and all later ones count | Each is judged alone. Unless the present subscription got its last entry, it may cover no other uncommitted one. | `TestUnnamedCursorAppliesNoMessageThatItOnlySpans` |

**Cost.** On a marked node, a program that starts without a cursor gets one notice for each sender, which may cover no message for it.
The rule for ranges also cost the Python client of 0.4.0 its receipts, and [was narrowed](released-python-client-after-a-transfer.md).

## What remains

| Case | Why | Expected failure |
|---|---|---|
| A sender that the cursor omits sends nothing to the new membership | The emptied disk and the new site's feeds have no trace of it, so the node cannot name the sender of a notice | `TestSenderThatTargetsOnlyTheFormerMembershipGetsANotice` |
| A program commits its former cursor before it subscribes, and another subscriber has read its last entry | A commit names no subscription, so the node gets the same calls from one program that has handled those entries. Distrusting them would keep that program from ever committing. | `TestUnnamedCursorThatIsCommittedDuringAnotherSubscriptionIsFormer` |
| An earlier release issued the credentials, or a recovery lost the former enrollment | The credentials equal those of a first membership. Distrusting those would give a notice to every upgraded program. | None |
