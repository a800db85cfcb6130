# Raft when every start may be from an old disk

## Problem

A site ledger needs one order of messages that survives the loss of any one machine. Raft assumes that a
node remembers its votes and entries. Our nodes cannot tell a restored disk from a current one, so that
assumption may be false at every start. `go.etcd.io/raft` also panics when a follower's log has shrunk.

## Restarted voters

| Option | Result |
|---|---|
| Plain Raft, one ID per node | Built as a mutant. A deposed leader and a wiped voter form a majority and overwrite committed entries (`TestRestartedVoterDoesNotFormAMajorityWithADeposedLeader`). 25 of 60 random seeds fail, 23 by the library's panic. |
| Stable IDs; wait until a majority of the others has answered a nonce, then catch up from the leader of the highest reported term | The starting design. Rejected on paper, see below. |
| The same, with a vector of known runs in every vote | Closes that hole for 5 voters, but the vector is itself lost in a restart, and a recovering node does not know which voter set to ask. |
| **A new Raft ID for every run, admitted by membership changes** | Chosen. |

The nonce protocol is unsafe with 5 voters. F votes for candidate C in term t+1 and loses its disk. It asks
L, A and B, a majority without itself, who are all still in term t, so it catches up from leader L and
acknowledges again. L commits an entry with F and B. Now C's delayed request reaches A, which lacks that
entry, and C leads with the votes of C, A and F's previous run. The entry is lost.
`TestVoteOfAPreviousRunElectsNoSecondLeader` plays this schedule against the chosen design.

With one ID per run, no node ever forgets anything: the previous run is a Raft node that stopped for good.
The leader adds the new run as a learner and, once it has caught up, swaps the two IDs. Both entries are
committed by a majority that does not include the restarted node, so the ID is the nonce, and the commit is
the answer. A fresh progress record, ignoring delayed acknowledgements and voting at most once per term
need no code. Votes are not even stored. The rule is one function, `chooseRaftID`.

The swap is a single step and not a joint configuration. That is safe because the learner has acknowledged
an entry that was written after the old ID was admitted, which proves that the old run had ended before the
swap was proposed. Every candidate that holds its vote lacks the swap entry, and a majority without it has that entry.

A restarted voter and a paused leader, out of 3, wait for the leader. Nothing else is safe: the third voter
may lack entries that only those two had (`TestRolledBackVoterDoesNotElectALaggingPeer`).

## Cold start and forced recovery

If too few admitted runs are left, the best log among one more than a majority resumes the history
(`coldstart.go`). Participants take new IDs, which fences the old quorum, and make a new term durable. Only
then does the coordinator write the resumption entry. The first idea was to write that entry at once, in a
random term. It fails on paper: an abandoned attempt leaves a log whose last term beats a later, successful
attempt's. The random gap between terms stayed, so that (term, index) identifies an entry even across histories.

A forced recovery is the same protocol with the named survivors as the quorum, and a generation in the top
bits of the term. A node that hears of a higher generation stores it and stops serving. If it is added
again, it discards any committed entries that the new history lacks.

Limits of this first design, which [K7](../bugs/k7-cold-start-without-a-voter.md), [K22](../bugs/k22-interrupted-forced-recovery.md) and [K1](../bugs/k1-former-sole-voter.md) later changed:

- With 5 voters, a cold start waits 2 s for all and then accepts 4. Two rolled-back disks and an absent third
  voter can then lose entries. Two *empty* disks are evident, and make it wait for all 5.
- An interrupted forced recovery must be repeated: its promises have already fenced the old history.
- A node whose disk says that it is the sole voter resumes without asking anyone. If the group has grown
  since, the node serves a separate history until it hears from a peer that has committed more entries than it
  holds, and then discards that history. My first fix waited for another *leader's* status, and failed when
  the wiped node had been the leader: the two real voters gave up their own lineage instead.

## Elections and unhealthy leaders

The library's election timer uses `crypto/rand`, so followers are never ticked. Our timer is 400 ms plus a
stagger by rank (local voters first) and seeded jitter. A node ignores pre-votes for 300 ms after a leader's message.

A throttled leader keeps followers supplied with ever older messages, and its own request for a transfer
waits in the same queue. So each message carries the sender's clock, and the election timeout runs from the
estimated *send* time. A leader also resigns after four heartbeat intervals in which entries took longer than
200 ms and four times its usual latency. It is then penalized for 10 s (doubling), and penalized voters get
no transfer for slowness, which ends the rotation when every disk is slow.

## Measurements

All times are virtual, from the package's simulation: 3 voters, 0.4 ms round trip and about 1 ms per disk
job unless stated. They show the protocol's waits, not CPU time or a real disk.

| Event | Time |
|---|---|
| Commit of 1 KiB at 1,000/s, median and p99 | 1.6 ms, 2.4 ms |
| The same at 10,000/s | 1.8 ms, 2.4 ms |
| First boot until a leader serves; at an 80 ms round trip | 5 ms; 443 ms |
| Restarted voter counts again | 5 to 6 ms (95 ms while promotion waited for a heartbeat) |
| The same with a 100 MiB snapshot at an 80 ms round trip, unlimited bandwidth | 4.8 s |
| Leader killed or paused, 6 seeds at 250 proposals/s | 405 to 428 ms |
| The same at an 80 ms round trip, 1 seed | 692 ms |
| Leader's link reported down, from the report | 5 to 28 ms |
| Leader's disk fails | 22 to 89 ms |
| Leader's disk jobs take 800 ms | 522 to 591 ms |
| Leader throttled to 1 Mbit/s | 497 to 551 ms |
| Leader throttled to just below its load | 1.6 to 2.3 s, because the queue grows slowly |

`go test ./internal/ledger/consensus -run TestRandomFaults -consensus.seeds 20000` passes. A seed injects 40 faults,
and averages about 350 committed entries and 4 resumptions. No seed ever failed on the real code, so I
checked the simulation with mutants, 400 seeds each: acknowledging before the sync fails 77 seeds, and a cold
start with a bare majority fails 2. Promoting a learner that has not caught up fails none.

## Copies of an append to a wiped voter

One of 12,000 random simulations (seed 1002900) broke P5: a wiped voter had not been admitted 3 s after its start, so the isolation of the
leader left no quorum. A burst of loss had held its first append of 130 KB for 1.6 s. The heartbeats behind it were then answered together, the
library repeated the append for each answer, and 5.8 MB of copies blocked the link. The leader now drops an append that repeats the previous one within a heartbeat interval.

Wrong guess: that lost packets, which hold their credit for 1 s, starved Raft. They caused only the first stall. Reserving a quarter of a
gateway's window for control data did not fix the seed, and was dropped.
