# A wiped site rejected an added site for good

A model tester of the operator's tools added site b, and restarted all gateways of site a with empty disks. Messages to the whole fleet were then `complete` without b's robots.

**Cause.** `rosters.bin` predates site b, and a gateway rejected every certificate of a site that it did not know.

**Fix.** Such a gateway counts as [unlisted](operator-5-wiped-former-voters.md). Its roster of its own site is adopted if a second one agrees, or after 1 s in which no listed gateway has supplied one, since a site may have a single gateway.

**Cost.** The key of a removed gateway of an added site can mislead a wiped gateway that reaches no listed one for 1 s.

**While site b is unreachable,** only a file can tell site a about it. `known-rosters.bin` does after the loss of `data`: on real processes, `GET /v1/sites/b` was then a 200 and a message stayed `pending`.
Without that file, as on machines that are reinstalled from the fleet directory, they were a 404 and `complete`. `sites add` therefore also adds the site to each gateway's `rosters.bin` in the fleet directory.

**If the gateways' files all predate the addition,** a site that knows any other waits for that one's count of sites. A site that knows no other needs a witness:

- A Go device names one of its fallback gateways in each Attach. A name that the roster never had makes it a witness, and so does a relay's announcement of another site. Relays pass the witnesses on.
- A witness cannot supply the roster, since it could then grant itself any permission. The leader accepts and delivers a message that can require members of an unknown site, and fails it with `roster_outdated`.
  A 409 would have withheld a stop from the local robots.
- The leader believes a witness only for 3 s after a cold start, or after a detected loss of history.

**Cost.** After such a loss, a faulty device can fail the messages of a fleet with one site that list no site or name, until it is removed. The log names it. An Attach grows by about 40 B.

**What no fix can cover.** If no reachable node of the site remembers site b, every file and packet equals that of a fleet without b, whose messages must complete.
The same effect remains if only devices of earlier releases remember it, or if the loss goes undetected (K6).

**Tests.** `TestWipedSiteLearnsASiteThatItsRostersFileLacks`, `TestGatewayReinstalledFromTheFleetDirectoryKnowsAnAddedSite`, `TestWipedSiteDoesNotCompleteWithoutAnUnreachableAddedSite`,
`TestFallbackOfADeviceFailsNoMessageOfTheOnlySite`, and the expected failure `TestSiteWithoutAWitnessDoesNotCompleteWithoutAnAddedSite`.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The argument holds if no reachable node remembers site b.** Waiting in both would complete no message to the whole of a fleet with one site.
It does not cover a C leaf, which could name a fallback gateway too, or a witness that arrives after the 3 s. Both are treated below.

## Late witnesses

A model tester between sites got `complete` on real processes by publishing before any device had attached.

- **Fixed:** gateways forgot their witnesses at a restart. They now store them beside the rosters, in a record that earlier releases ignore. The test is `TestSiteWitnessesSurviveARestartOfAllGateways`.
- **Fixed:** a message that was accepted before the first witness attached still completed. At its acceptance, the site equals a new fleet, so nothing can be decided then.
  The ledger of a single site now keeps one bit with each message: whether another site could have a required target. While the leader believes a witness, it says so in each entry with receipts.
  Such a message then fails with `roster_outdated` when its known targets meet the threshold. That needs no pass over the archive, and changes nothing visible in a fleet with one site.
- **Fixed, of the same kind:** the WAN returned before any witness, and the pending message completed. Only the first site can add the second, so a ledger that learns of it by gossip has lost that addition, and acts as for a witness.
- **Fixed:** a witness was not believed over 3 s after an undetected loss, as when the robot has restarted and has no message. The version of its stored relay list shows whether a relay has announced the fallbacks.
  The Attach now says so, and such a witness is always believed. A faulty device can claim that too, which fails these messages as its silence could stall them.
- **The C leaf** names its last relay in each Attach, so it is a witness if that is a fallback gateway.

The tests are `TestMessageThatPrecedesTheFirstWitnessDoesNotComplete` and `TestMissingSiteFailsOnlyTheUndecidedMessagesThatItCanAffect`. All of it depends on the revised rules.

**Cost.** After a restore, a pending message that really preceded the addition fails too. The audit log has no event for this failure.

**A fallback that is only configured** is still not believed over 3 s after an undetected loss. It sends the same packets as a device with a mistyped fallback in an intact fleet with one site.
Failing in both lets one faulty peer fail the messages of all healthy ones. Likewise, a message that is complete before any witness is reachable is the case that no fix can cover.

## Model review of the final argument

**The proof holds without a reachable witness.** For a fallback that is only configured it is a choice: a faulty device can already fail these messages by claiming an announcement. A fallback that the fleet's tools wrote could also be told from a mistyped one.
The reviewing model did not write the argument, and ran nothing for it.

## A fallback that the tools wrote

The tools now end a leaf's `node.yaml` with a comment that names the node and its last fallback. A key would make earlier releases reject the file. If the comment matches, the node reports that fallback as an announced one, which is always believed.
An edited fallback, a file that was copied from another node, and one of an earlier release count as merely configured.

**Reach.** The tools write that file only at an enrollment, and old gateway files reject a member that was first enrolled after the addition. So this covers a device whose enrollment was repeated with the same key, and that has no stored relay list.

**Cost.** One line in the file, and none in a fleet with one site.

**Tests.** `TestOnlyAFallbackFromWriteCountsAsIssued` and `TestIssuedFallbackOfALateDeviceRevealsAnAddedSite`.

## After charters

[Charters](../decisions/charter.md) deleted the witnesses above, so a recovery without `--dir` and the WAN completed messages without the added site again. A smaller form is back.

| Question | Choice | Rejected |
|---|---|---|
| Who is believed | Any device that names a fallback which the roster never had, but only in a ledger that knows one site, and was once recovered without a log or restored from a backup | Only announced fallbacks: relays announce none in their first 5 s, and the expected failure stayed. Any history: a mistyped fallback would fail an intact fleet's messages. |
| What stops | A message that could require another site is delivered, and fails with `roster_outdated` | Refusing the recovery or the resume, which must work without the WAN. A 409, which withholds a stop from local robots. |
| Messages before the first witness | In the hold they get a resolution, which a witness or the second site's roster ends | A bit in every message |

The witnesses are ledger state, so they outlast a cold start. They count until the second site is known, or until they are removed.

**Cost.** About 45 B in each Attach of a fleet with several sites. These messages are not archived. After such a recovery, a mistyped fallback in a fleet with one site fails them until that member is removed; the log names it.

## Relays and C leaves as witnesses

A relay that is no gateway keeps only its own site's roster, so it never passed the added site on. It now reports itself if it has configured, stored or received a fallback gateway (`TestRelayRevealsAnAddedSite`).
The C leaf names its last relay in each Attach again, as in 0.3.0 (`TestAttachNamesTheFallbackGateway`). Both use the existing report, which only a ledger that has lost its log and knows one site believes.

## Status

Fixed if a device, a relay or the added site is reached before the message completes, or for a message after the resume, before its acceptance. Proved without a reachable witness.

Open for a message that is accepted after the resume and before the first witness, which then confirms it. `TestMessageBetweenTheResumeAndTheFirstWitnessDoesNotComplete` is the expected failure.
A resolution for each such message would fix it, as in the hold. But a message with a resolution is not archived, so a fleet with one site would keep all later messages in memory after any restore.
A sound fix needs one bit in each archived message, and a pass over the archive at the first witness.

## Fix in 0.5.0

Every such message now gets the resolution, also after the resume, and is archived with it. No pass over the archive is needed: an archived message
is failed when a receipt would next decide it, if a witness or a second site is known by then.

**Cost.** In a fleet with one site that was once restored, each message that lists no site or name takes 128 B and its selectors more while it is in memory.

**Tests.** `TestMessageBetweenTheResumeAndTheFirstWitnessDoesNotComplete` is a regular test. `TestArchivedMessageOfASoleSiteFailsAfterTheFirstWitness` is new.
The case without a reachable witness remains, as proved above.
