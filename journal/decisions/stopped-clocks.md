# Clocks that stop

A paused virtual machine does not count the pause. In the simulator, a robot then reported a staleness of 1.3 s after 61 s without a
path to a quorum, and a leader answered clear a minute after an immobilization of 20 s.

## Staleness

A stopped clock only loses time. Counting forward from an earlier event stays safe; counting backward from now does not.

| Option | Result |
|---|---|
| Causality on every link: the age is that of a poll that arrived before the confirmation began | Not built. Estimated at up to three device polls, 1.74 s, against a limit of 2 s. |
| Count forward from that poll on every link | Wrong when two adjacent relays stop together. |
| Causality between relays, and counting forward only for a device, whose clock must run anyway | Chosen. A relay answers a poll again when its confirmation arrives, so that a hop does not cost another interval. |

The highest staleness in a simulated minute, behind a follower and 0, 1 or 2 relays, was 1.06, 1.11 and 1.02 s. It is now 1.07, 1.06 and 1.26 s (one seed).
No message format changed. Wire format v1 allows any token, so a device whose tokens are not microseconds is protected only once its link is replaced.

## Ledger time

Each consensus message already has its sender's clock. A probe each second bounds how far that clock can be ahead. A greater lead
proves lost time, which is added to the upper clock before the message can complete a read or an election.

- Treating every loss as a gap would end all positions and immobilizations after a stall of 50 ms.
- Exchanging corrected clocks would let a voter that has stopped still be a witness. But with one inconsistent bound, a correction circulates among three voters forever.
- A restarted voter is no witness, so its messages wait until an older run answers a probe, or for 1.5 s, after which the next leadership follows a gap.
  The first version dropped them. A leader failure just after a voter change then stalled the ledger with 3 of 6 seeds; with a queue, with 0 of 40.
