# Rollouts advance on evidence, and are undone exactly

**Problem.** Model testers broke [rollouts](rollouts.md) with plain use, and the random checks had missed all of it: they changed no assignment or label during a rollout.
The options below were compared by reasoning, and only the chosen ones were built.

## The reference model

`internal/ledger/distribution/reference_model_test.go` keeps the operator's calls, and evaluates them from the first without those of the rollouts that were rolled back.
That defines each device's version. The product chooses when it admits a device or starts a wave. The model checks that each such step is permitted, and that none is due once the fleet has settled.

The test runs the real state machine and distributor of three sites, without consensus and relays. A sequence has 60 actions and takes about 0.1 s of one core. A simulated fleet needs over 2 s.

| Code | Sequences | Disagree |
|---|---|---|
| 0.4.0 | 300 | 257 |
| The first version of this design | 3,000 | 5: a retried device that held its rollout after a restart (4), and a case that the model lacked (1) |
| The second | 10,000 | 6, all from the test: its bound on a soak's delay (3), a fault within one poll (2), and a transfer that the ledger rightly refused (1) |
| The third | 10,000 new ones | 1: a device that was pinned during a retry failed again, and held the rollout instead of failing it |
| The fourth | 10,000 new ones | 1: a recovered site reported its failures as retried, so a resume opened the stage beyond the budget |
| The fifth | 10,000 new ones | 1: a new rollout reached a device whose admission to a cancelled one of higher priority was lost. The model now permits that, since an operator has asked for it. |
| The final one | 10,000 new ones, from seed 500,000 | 0 |

It has no latency, windows, percentages or level `applied`, and its origin loses no entry. `lab/systemtest` has single cases of most of those.

## What a completion keeps

| Option | Result |
|---|---|
| The rollout stores what it has replaced, with an index | Later calls shift the index, and other sites do not know which bytes and admissions to keep |
| Replaced assignments stay in the list, with a flag | A site of 0.4.0 would take them for live, and ask for deleted versions |
| **A second list in the plan, and a sequence number for each assignment** | Chosen. Later calls apply to both lists. A site of 0.4.0 ignores the second. |

Only the versions of a rollback that is permitted now are protected. Protecting a chain of 16 would have kept 16 maps in every site, and refused the deletions that 0.4.0 allowed.
An export of 0.4.0 has no positions, so its import orders replaced assignments by the ledger's time of each call.

## Stopping a site that is behind

| Option | Result |
|---|---|
| Install every plan at once, and offer nothing where bytes are missing | A wiped robot gets no map during each transfer, or for as long as the WAN is down |
| Install only the assignments whose bytes are there | Devices fall through to a version that no plan has given them |
| **Apply the later plan's stops to the older copy** | Chosen. The site stays `behind`, and refuses plans older than that one. |

## Admissions and a loss of history

| Option | Result |
|---|---|
| Treat the started waves as admitted | A recovery would send a paused version to further devices |
| Offer the started waves nothing | Safe, but every canary of a cancelled rollout would stay pending |
| The origin commits each admission first | A site without the WAN would miss its window |
| **The origin records reports, and the rest of the started waves gets nothing** | Chosen. A record of a closed stage is exact, and leaves no rest. |

A recovered site also waits for the origin's plan, since its own may precede a complete rollout. It trades the service of wiped devices without the WAN for never downgrading the others.

## What no ledger knows

"A recovery never sends an earlier version" and "a rollback names every device that it cannot return" hold for what a surviving ledger has. A device's claims name messages, and no versions.
So in each case below two histories with different right answers leave the same state:

- The origin itself loses an assignment or the start of a wave. Its recovered plan is then the only one that it can offer, and `sites resume` sends it to its own devices.
  A lost wave is [handled](../bugs/rollout-after-a-restore-of-its-origin.md) if another site reports a later plan during the hold.
- A site admits a device without the WAN, a new label moves that device out of the started waves, and the site loses its history. Withholding from every device of the selector would
  cover this, and would leave a whole recovered warehouse without its map for the length of the rollout.
- A site gives a device the version, and the origin's roster does not show it as a target. A rollback waits for no site, so it cannot name that device.

## Behaviour that stays

- **A silent site stops a rollout (J47).** To the origin, a site whose devices all fail looks the same. Any timeout would start a wave beyond the budget.
- **A device that was offline throughout gets the version outside the window (J70).** Keeping the window would never update a robot that is off each night, and an assignment must reach a device that returns.
- **A retried device holds the next wave only if it could exceed the budget.** Otherwise a retry would turn a failure that the budget tolerates into one that blocks.
- **A failed device for which another assignment wins does not count,** until that assignment ends. Pinning a broken robot is how an operator continues without it.
