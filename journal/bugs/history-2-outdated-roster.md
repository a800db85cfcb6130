# A message was complete without a matching member of another site

A model tester of recorded histories found it (HISTORY-2). A robot of site b got a label, and a sender of site a then selected by it.
The message was `complete` without the robot: for about 200 ms after the change, and for the whole of a WAN outage.

## Cause

`selectTargets` and `canRequire` took the gossiped roster of another site for the truth.

## Options

| Option | Result |
|---|---|
| Answer a roster change once all sites have it | Not built. A cut-off site could change nothing. |
| Treat every silent site as unresolved | Not built. A site without a quorum would get no messages, not even through fallback gateways, and its devices no gap notice after an expiry. |
| Ask every site; for a silent one, freeze the gossiped targets and verify them later | Chosen |

A target cannot be added after the feed has the message, because a device's claim would span it. A verification that finds a further
required member, or a further site, therefore fails the message with `roster_outdated`. It cannot tell whether the change preceded the publish.
A selector that lists names of known members asks only their sites. All of this starts with the revised rules.

## The first fix had gaps

Model testers of recorded histories and of upgrades found them on real processes.

| Gap | Fix |
|---|---|
| A regression: an unverified message was never archived, so one silent site exhausted `max_message_memory` of the others | The route of an archived message keeps its resolution. The leader verifies one page for each round trip. |
| A robot that had lost the required label met `threshold=1` | A partial threshold needs an equal set of required members |
| It still did if the selector listed names, since no member could be missing | With labels and a partial threshold, that site is verified too |
| A selector with names and a zone missed a robot that a silent site had transferred | If the site of a named member is unresolved or unverified, every other site must answer too |
| `resend_of` still evaluated labels on the gossiped roster | The site evaluates them. While it is silent, such a resend gets 409. |
| `site!=b` did not ask site b, which had added a site | Only a list of sites or names limits the sites that are asked |
| The long history run showed that the table of unverified messages kept the archived ones in memory | Archiving removes them |
| A member that was not required could be omitted without a trace | Every silent site that `to` can match is unverified. If its answer has a further target, it stays listed for good |
| It also showed two audit events for each message and silent site | A verification has two in all |

## Cost

- A publish that can match in other sites makes one call to each, and waits for the slowest, or 150 ms and two round trips.
- It is not `complete` while such a site is silent, unless its threshold is a count.
- A member that is not required, and matches only in a silent site's newer roster, does not get the message. The status names that site. The sender's site receives the same packets with and
  without that change, so including the member would mean that no device of a silent site gets any message, not even through fallback gateways.
- Such an answer ends the verification, so the message fails if it still needs that of another site.
- If a selector with `zone` leaves one site unresolved, every silent site that `to` can match is unresolved too.

## It then waited for too many sites

A model tester of these fixes kept one site down, while the site of a named robot was silent for 0.4 s. The message failed, although that site's late answer showed that no transfer had happened.
A benchmark then hung on `threshold=12` with 12 receipts, because other sites were down.

| Case | Fix |
|---|---|
| Names with a zone, a label or `site!=` | An answer lists the named members that its site has, matching or not. A message stores which of them each answer must have, and which sites it awaits only for a transfer. The last such answer releases those. |
| A count | Further members cannot raise it, so the receipts decide. Those of an unverified site [do not count](checks-1-removed-member-meets-count.md). |
| Found meanwhile: `to` names a member of silent site c, and `require` is `site!=c` | It was `complete`, although c could have transferred the member to a required site. It now waits for c. |

Two waits cannot end. A silent site may have labeled any number of members, so no number of receipts proves a percentage.
And one that `site!=` excludes may have added a site and transferred its named member there. The other sites receive the same packets with and without those changes.

## Tests

`internal/ledger/verification_test.go`, `named_members_test.go` and `archive_verification_test.go`. The checker accepts an unverified site only during an outage or a partition, and for 5 s after one or after the publish.

## Model review

A model review that did not write the arguments tried to refute them. Its proposals are untested.

| Argument | Verdict |
|---|---|
| Receipts of an unverified site count, since a name, site or class never changes | **Refuted in the simulator:** [the member may have been removed](checks-1-removed-member-meets-count.md). |
| An optional member of a silent site cannot get the message | Holds: waiting delays healthy devices, and a late delivery can break the order. But the late answer identifies the member, so the status could name it, and not only its site. |
| A percentage must wait | Holds unless the selector lists names. Their number bounds the denominator, so enough verified receipts could complete it. |
| `site!=` must wait for a named member's site | Holds. `pending` breaks no promise. |
