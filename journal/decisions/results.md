# An application's result

## Problem

After its receipt, an application could commit a message or skip it. A map that it failed to install stayed "not applied yet" for ever, and a rollout needs to count failures.
A result has a code and up to 1 KiB of detail, must survive a crash of the device and an outage of its site, and may not change a message of wire format v1.

## Options

Only the last was built, so the figures are computed.

| Option | Judgment |
|---|---|
| A further outcome of a claim | It would share all of the receipts' path. But no ledger acknowledges a claim: a relay repeats it every 2 s, and a device after each change of relay, until the purge. 375 robots with their own detail would cost 190 KB/s for one message, for its whole retention. |
| A field of each message's receipts in the ledger | Snapshots, pages and exports would follow by themselves. Receipts are interned and merged into runs on the assumption that few values exist, which is why a refusal keeps only 16 details. |
| Soft state in the presence reports, like a stall | Not durable |
| An acknowledged report, and a table of its own | Chosen. Failures are rare, so one commit for each batch is cheap, and nothing is repeated once it is committed. |

## Design

1. The device syncs the result to its inbox's log before the call returns, and sends it on its link. It sends at most 16 for each origin site at a time, so a site that is cut off delays no other.
2. The relay merges equal results of one sender into member sets, and has one batch of at most 64 in flight for each sender. It calls the sender's ledger.
3. The ledger keeps the first result of each target. Its answer becomes the acknowledgement, after which the device deletes the record.

Each step is idempotent, and a new Attach restarts the first two. "The latest result wins" would need an order between copies on two relays; "the first stays" needs none, and takes no answer back.

A result changes no outcome. A program may fail, retry and then commit the message, and `applied` may precede a failure. So `level=applied` does not end early at a result.

Over MQTT the result is published on the existing `ack` topic, and is also the entry's acknowledgement, once the node has stored it. A separate topic had two faults: a broker whose
access list refuses the new subscription would stop an existing bridge, and a lost result followed by an acknowledgement that arrives would be lost for good.

## Bounds

| Where | Bound | Beyond it |
|---|---|---|
| Device | 256 unacknowledged results | The call fails |
| Ledger | 4 MiB for a sender, 8 MiB for a site | New details are only in the audit log, and the status says so |
| | 8 and 16 MiB | The batch is refused, and waits on the devices until messages are purged |

## What remains

A result that was acknowledged is not repeated, so a recovery that loses the ledger's tail can lose it. The target then shows as delivered and not applied.
The streams of a message's events and of a sender do not carry results.
