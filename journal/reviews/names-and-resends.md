# Model review of names, resends, approvals and relay lists

A model that wrote none of the code tested `4b3c9315` against the manual, on real processes with up to three sites. Partitions were `nft` rules on loopback. Each case ran once.

## Findings

| Finding | Result |
|---|---|
| `messages resend` of a message that had failed with `roster_outdated`, or was pending with an unverified site, was `complete` without the omitted namesake | Fixed. A copy goes only to the original's targets, so the client refuses it, as it did for unresolved sites. `publish --resend-of` still sends it. |
| `sites settings --class Scanner --robot` succeeded beside the live class `scanner`, whose members then were still no robots | Fixed. The ledger refuses a class that new settings add in a second letter case. A transfer can still bring one, and settings that have one can be changed. |
| Site b imported a name of site a, was cut off, was restored from an earlier backup, and enrolled that name. A message of a to it was `complete` with one of the two. | A further case of [K35](../bugs/k35-one-name-in-two-sites.md), with an expected failure |
| In the simulator, a gateway with a namesake led its ledger, and another site's message reached none of its robots in 60 s. With a follower, it completed. | Added to K35, with an expected failure |
| Two of four robots had a message with the threshold 50%, and had not applied it. The default resend was `complete` in 22 ms with their receipts alone. | Open as resend-share |
| After an edit of `relays`, a leaf of 0.3.0 did not connect, and neither did one that was upgraded in the same step, even at its second start | The manual again says to delete the stored list there, which worked for both |
| A rollout to `name=` was `complete` while a cut-off site had a namesake, and also while a site had never started. `artifacts status` is pending in such cases. | Stated in the reference. The rollout becomes an assignment, which reaches a namesake after the partition. |

## Why resend-share is open

The counts are true, and the command lists the required devices that are missing. But its exit code depends on whether the other devices' applications have committed the original.

| Option | Why not |
|---|---|
| The client requires all if a target has not applied the original | The threshold would depend on the time of the call, so a repetition could conflict with its own idempotency key |
| Require only the targets that lack the message | `--level applied` would complete without those that have not applied it |
| The ledger adds the required targets that have the message to the share of the others | Right at both levels, but it needs a new kind of threshold in a publish |

## What held

| Mechanism | Cases |
|---|---|
| Unchecked names | Pending while a site had never started, and complete after its start. Complete in 53 to 107 ms directly after an enrollment, a transfer, and a removal with an enrollment in another site. With namesakes, pending from each of three sites, with `name in`, `site in` and `site!=` too, and then `roster_outdated`. Still unchecked after a restore of the sender's site, for names from before and after the backup. |
| Approval | Five robots joined and were approved before, after or never, relative to a backup. After its restore with one surviving gateway, and the resume, exactly the three approved ones were ready. After a recovery from one log, an approved robot was ready, and an unapproved one was not. |
| Relay lists | After a restore at other addresses, an edit reconnected a leaf of this release, and one that had started once on its directory of 0.3.0 |
| Labels | Keys and values matched in any case, also with `!=` and `in`. `init`, `sites add` and join tokens refused the class `Robot`, and `members enroll` took it as `robot`. |
| State deltas | 1,478 closes and releases with payloads of 4,000 bytes, while the robot's disk was filled and freed at random. After none of the 718 clear answers did the robot call a state without that zone current, and its last state had the right holders. Which states went as deltas was not recorded. |
| A lost site | Only a relay knew of the added site, and a message to `class=robot` failed with `roster_outdated` |

Not tested: an upgrade during a partition, which has no expected failure of its own; a C leaf as a witness.
