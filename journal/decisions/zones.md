# Zones as ledger state

## The problem

The ledger knew messages, and a door needs to know a zone. A model review of `77f2f04` enrolled a robot during a closure, and it was
ready without the closure. A reopening was "clear". A closure ended with its retention. A robot that had been away for 73 minutes
blocked its zone for 101 s while it fetched 99,875 superseded closures.

## What a robot is sent

| Option | Verdict |
|---|---|
| One message for each change, and the whole state only after a gap | The ledger never sees a gap: relays do not forward `skipped` claims. A device would need a way to ask, which v1 lacks. |
| Every message is the whole state | Chosen. 15 closed zones take 126 bytes, and 120 take about 1 KiB. Only the latest message matters, so a gap costs nothing. |
| The payloads inside the state | 15 closures of 1 KiB would make every change 15 KiB for each robot. They are messages of a second sender instead, and the state names their digests. That sender also serves the robots that do not read state. |

The state is published again after each registration. A device therefore stores no zone state, and nothing about an old, empty or damaged
disk needs an argument of its own.

Each robot's latest message never expires. Of the superseded ones, the last 64, up to 32 KiB, stay retained. Expiring them at once would
give healthy robots gaps, and a gap splits a robot's claims so that relays can no longer merge them. A count needs no timer, and bounds
what a returning robot fetches at any rate of changes.

## Where changes are coalesced

70 changes a second to 375 robots are 26,250 deliveries a second, three times all of `site.yaml`.

- **In the relay:** it would skip superseded states. In v1 it must then either send a gap, which splits the claims, or name a false
  predecessor, which makes the device claim messages that it never had.
- **In the ledger** (chosen): a change is published at once to the robots in the zone, and the state goes to everyone else at most once in
  each 120 ms. Every receipt stays true.

My first sketch had a hole here. A robot outside the zone was "current" although a committed change was not yet addressed to it, so
its staleness was too low by up to 120 ms, or by a whole failover. Now `Replica.CurrentAt` stops at the stamp of the first change that is
not published to everyone. The same cap keeps a robot that has just registered from being ready before its new state exists.

## A robot that does not read state

It blocks as `unsupported` wherever it is in the site, if no closure of the zone has a payload. Blocking only inside the zone would call
an empty zone clear although no robot had been told anything. A reopening's payload waits until the last holder has released, because
such a robot cannot count holders.

## The stop guarantee

Let C be the instant at which a closure was committed, S the robot's `max_staleness` and B its `braking_time`. The fleet declares that the
robot moves only until the validity of its last answer ends, and stands still B later. The claim: from C + 1.02 (S + B), the robot
has the closure or stands still, and does not move again without it.

1. The validity of an answer ends at T + S, where T is the instant at which the node last knew itself current.
2. "Current at T" implies a delivered state with every change committed before T. So an answer without the closure has T <= C.
3. It therefore ends by C + S, and the robot stands by C + S + B. Any later valid answer has T > C, and so has the closure.

| Case | Why it holds |
|---|---|
| Clock rates | The robot measures S and the voter measures S + B. The factor 1.02 covers two clocks that are each wrong by 1%. Crystals are wrong by 0.01%, and NTP slews by at most 0.05%. |
| When C was | A stamp precedes the commit by an unknown time, so counting from it would be early. Each voter counts from the instant at which it applied the closure, on its own clock, and that follows C. |
| Leader changes | The new leader has its own count. No time passes between machines. |
| Cold starts, snapshots | The count starts again at the replay or the restore, which is later than C. |
| A voter whose clock stood still | It counts too little, and waits longer. |
| Paused or cut-off relays | They cannot raise T, since an age needs a confirmation by the ledger's quorum. |
| Refused or skipped states | The node is current only if the last resolved entry of the state sender is a delivered state. A refusal also shows the ledger that the declaration is wrong, so that robot gets no guarantee. |
| A robot that heads for the zone | It is covered like any other. Its position changes before it enters, and it blocks until it confirms or the time has passed. |
| A hung node | The application holds a deadline, and needs no answer to stop. |
| Changed limits | A robot's limits are fixed at its registration, and its states carry that S. An application may still hold an answer from before the registration, so the earlier limits also apply for their own length after it. If the declaration is withdrawn or made longer, that applies at once: it says that the old one was false. |
| Lost history | The robot may have registered under limits that the ledger has lost. Its guarantee is suspended until it confirms a new state. |

It does not hold if the robot's own clock stops, or if a forced recovery leaves the old voters running with a quorum.

## Clear periods in the audit log

The leader evaluates every closed zone after each change, with or without a watcher, and commits the start and the end of each clear
period. Nobody is told "clear" before the start is committed. That costs one commit, about 3 ms. Deriving the event in the state machine
would save it, but every voter would evaluate every zone, and the stop guarantee's count is deliberately not replicated.

## What the first version got wrong

A model review with its own black-box check (`zone-check.md`) and 10,000 random simulations found these. My unit tests had passed.

| Fault | Wrong guess |
|---|---|
| A robot that refused the payload blocked only inside the zone | I had reasoned about a missing payload, not about one that cannot arrive. |
| After a restore of all voters, a running feed ended the wait for witnesses | That wait protected positions only. Closures and confirmations are inherited too. |
| A robot paired a state from restored voters with freshness from the lost history | Withholding new freshness is not enough. Nothing is published in that time now. |
| A robot stayed current for ever after its class's declaration was lost | "A member never leaves the subscribers" does not survive a loss of history. |
| Positions stayed valid 0.3 s too long (seed 203041 at `dd033df`) | A leader overcorrected a stop of its clock, and its successor did not. Followers now copy each correction from the stamps. |

Clearance does not cover a robot outside the zone that is cut off and enters within `max_staleness` of the close; the zone stops being
clear first. Waiting for every robot of the site would close that gap, at the price of the broadcast's delay, and of one paused robot
anywhere holding every door for the guarantee's whole length.

## Power loss

At `dd033df`, three gateways and four robots ran on one virtual machine, which twice lost its unsynced writes just after a close. Both
closures stood afterwards. Of 959 answers that the robots gave while starting, 689 were current, and each of those had every closure.
