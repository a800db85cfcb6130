# One epoch for each leader's messages

## Problem

A model review produced a false receipt on real processes. A cut-off leader has publish B uncommitted in its log. The other two voters
elect a leader and accept A with the same sender, epoch and sequence. A robot gets A, and both voters are lost. A forced recovery on the
old leader commits its tail, and the robot's claim for A confirms B. A cold start with two empty disks does the same without any operator.

The survivor cannot tell B from an acknowledged message whose commit it has not heard of, and such a message must keep its ID. A claim of
wire format v1 is a range of sequences in an epoch. It has no digest, and the format is frozen.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Drop the tail, or renumber it | An acknowledged message is lost, or is delivered twice under two IDs. |
| Let no claim confirm the tail | An acknowledged message never completes. It also needs to know which disks were intact, and a restored disk looks intact. |
| Accept a claim for the tail if the relay saw the device resolve it after the recovery | The proof ends with the relay's session, and a device that had the message earlier can never give it. |
| Compare digests with the relays' feeds | In a site of three gateways, the lost voters are the only relays that had them. |
| Never give two contents one ID | Chosen |

## Design

The epoch of a message is the ledger's epoch plus the number of elections since that began. The state machine counts the empty entry with which
each Raft term starts. A leader commits that entry before it proposes anything, so every later leader has a higher count, and within one
term all logs are prefixes of each other. The Raft term would be unique too, but a failed cold start raises it by up to 2^24.
Feeds keep the ledger's epoch, so a failover restarts nothing. Sequences continue. A new ledger epoch skips 65,536 values, which lost leaders may have used.

Devices need no change, since they handle epochs for cold starts. The cost is one further claim for each sender and failover. A Go device keeps 64 for each sender.

The robot that has A is past B, and would ignore its offer. Its relay sees that from a position in an epoch of which the feed has no message, and
sends a gap for the unclaimed messages before that position. The gap has their sequences in the new epoch, where no message has them. B stays `pending` for that robot until it expires.

## Results

`TestReceiptFromALostHistoryDoesNotConfirmTheRecoveredTail` reported the false receipt in all 4 cases before the change.
`TestRandomLossOfHistory` failed in 14 of 300 runs before it, and in none of 3,000 after it.

The zone check then found what those tests lacked. A robot that had the gap and was wiped later fetched B and confirmed it, because the gap in its cursor named
another epoch. A gap of the cursor now covers its sequences in earlier epochs too. A gap that spans a failover needs the same.

## Zone state from a lost history

Two related faults came from the same review.

- A ledger that lost the declaration of `zone_state` sent a robot no further state, and the relay still reported it as current. A relay now requires a state of the ledger's present epoch.
  Subscribing every robot after a loss was the alternative, but it sends states for good to robots that do not understand them.
- Restored voters published their old state during the wait for witnesses, and a robot paired it with 0.8 s of validity from the lost history. The ledger now publishes
  no state during that wait, unless the loss is already detected. A fix in the node would have missed other firmware.
