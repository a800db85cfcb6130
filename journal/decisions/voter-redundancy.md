# When a voter counts as redundancy

## Problem

A model review replaced two voters, got a 200 after 0.4 s, wiped the third and lost three accepted 4 MiB messages. Health and
membership followed the Raft log alone, but large payloads, and small ones behind a snapshot, travel outside it. Reading the code
showed more of the kind:

- The roster named the new voters at once. An old voter that restarted did not open its replica, and deleted its payloads after 60 s.
  Two new voters and a wiped old one could take their empty disks for a first boot.
- A staged payload had no reference until its entry was applied, so waiting over 60 s for a cold start deleted it.
- A forced recovery used only the gateway that was called.

## Options

| Option | Result |
|---|---|
| A run votes only with every payload | Not built: copying up to 16 GiB would leave three voters without failover for that long. |
| Hold back only the Raft removal | Not enough: the roster decides who keeps a replica and who is a source. |
| The API adds first and removes later | Not built: an interrupted request would leave both sets in force. |
| Two ledger commands, and reports of holdings to the leader | Chosen. |

A voter may lack the payloads of the last 2 s and be active, because a majority has those. Otherwise steady traffic would never show
it active. Suspending the store's expiry while a ledger has no leader would be unbounded for a borrowed voter, so pins cover only
staged payloads and those found at start.

## Slow links

In the simulator, a voter missed 40,000 messages and returned on 8 Mbit/s, beside 150 new messages a second.

| Step | After a kill | After a pause |
|---|---|---|
| Before | Not active after 140 s | The same. The two runs sent 187 and 376 MB in 80 s. |
| Chunks in the bulk class, a probe for one chunk after a timeout, compaction waits (measured together) | Under 40 s, 42 MB | Not after 108 s |
| Appends of committed entries paced by their round trip | 33.5 s, 34 MB | 33 s, 36 MB |

The first guess was repeated chunk requests alone. But the link was offered up to five times its rate: the control and normal classes
have no delay window, so 2 MiB of chunks or appends overflowed the queue.

Copying 20,000 small payloads at a round trip of 80 ms, 32 at a time, had not ended after 15 s. With a limit that follows the completion
rate it takes 5.4 s. When the preferred sources lacked them too, it had not ended after 30 s; with the last working source first, 5.4 s.

Pacing only committed entries left a throttled former leader flooded with new ones: its API gave no answer for 10 s with 12 of 16 seeds
(6 of 16 in the previous release). Pacing every append to a run that is behind the quorum gave 0 of 16. With that, and with the audit log
copied too, the slow voter is active after 43 s and 43 to 45 MB.

## A voter that reports nothing

The leader took a run that had answered 30 heartbeats without a report for one of a release that sends none, and judged it by its log alone.
Relays with different protocol versions [no longer link](one-rule-set.md), so that rule could only count a voter whose reports were all lost as
redundancy. It is removed: such a voter is `recovering` until a report arrives. `TestVoterIsNoRedundancyUntilItReportsItsHoldings` failed with the rule.
