# Model review of the changed checks

A model that wrote none of the changes compared every modified or removed line of the tests, the lab's checker and the
promise check with commit `77f2f04`. Changes of paths, names and signatures are omitted.

| Check | Change | Verdict |
|---|---|---|
| Robot example, MQTT staleness, Python client | Moved, or rewritten for zones | As strict. The robot's "refused closure" is now `TestSkippedOrRefusedStateEndsTheEarlierOne`, at the node. |
| Door controller | Runs as a process; a stale release replaces the stale reopening | As strict |
| Client imports | Two more internal packages | As strict: the list is still exact |
| Client call IDs | The mock's 422 is marked `final` | As strict |
| Undecided robot class | `sites add` accepts a class that has `zone_state`, and the refusal is tested on `members enroll` | As strict for enrolment |
| Lapsed positions; a wiped voter's audit log | An empty report no longer renews; the whole log replaces a gap | Stricter |
| `TestRestartDuringTheRefetchAfterAWipeLosesNoReceipt` | Two robots, none blocking, in place of `clear` | As strict: its `normal` message can no longer clear a zone |
| A lab robot's payload bytes | One of two exact values | Slightly weaker, and needed: the robot gets one or two zone states |
| Majority in random runs | Counts failed voters, not their faults | As strict: it counted one voter twice |
| Promise check | More requests and objections | Stricter |
| Checker: an undetectable clone | Excused every later clear answer about that robot | **Too wide.** Now only if the clone ran since the closure began. |
| Checker: a robot that restarts beside its clone | Unhealthy until the end of the run | **Too wide.** Now until 75 s after its next restart, since the ledger may wait 1 min. |
| Checker: expiry after a change of voters | Excused a clear answer after the expiry for good | **Too wide.** Now only during the change, or a fault of a new voter. |

## A robot that restarts beside its clone

One random run left such a robot unconfirmed for 16 s after the clone had stopped. The excuse is right. The ledger sees an
earlier start that is silent and a later one that runs, exactly as when the real robot is paused beside its copy. To confirm
would be a false receipt in that case, so the robot must wait for another restart.

## Changed with the delay rule

The author of the rule changed two checks, which no other model has reviewed.

- `TestCondensedRecordsKeepTheDelayOfEachVoterDuringALeaderFault` has receipts after 3 and 6 s. It expected no violation, and now expects exactly one.
- The promise check's `receipt_while_down` allowed 0.1 s from the time that it read before a signal. On a saturated machine it reported
  a receipt for a message published 0.19 s into a pause, while the next message, 6 ms later, waited for the whole pause. The 0.1 s now start when the signal has been sent.
