# A bare ID applies a message that an earlier commit had passed (open)

A consumer skips a message or gets it as a gap, and the node is wiped. The consumer answers the repetition with its bare ID, which the manual forbids, and the message becomes `applied`.
A model tester of the connectors found it. [Earlier arguments](../decisions/cursor-summaries.md) predate the rule that the first commit which passes a message is final.

## Proof that the rule cannot outlast a disk

Take two histories in which the node hands the message over, and loses its disk before it sends anything more. In the first, the consumer has skipped the message, and answers its repetition with the bare ID.
In the second, the consumer was away, handles the repetition, and answers with the bare ID, as the manual says. The new disk, the bridge, the relays and the ledger get the same bytes in both.
So they report `applied` in both or in neither. The second is the ordinary delivery after a wipe, and must become `applied`.

A commit cannot wait until the ledger has it instead: the consumer's skip can be lost before it reaches the node.

## Failed attempt: the ledger makes a refusal final

The proof leaves out a first commit of which the ledger has heard. It hears of a gap, as a refusal, and ignores that if an earlier disk had confirmed the message.
A prototype remembered those refusals, and cut them from every later `Applied` fact. Each case ran three times, with the bridge and Mosquitto:

| First commit | Time until the wipe | Result with the prototype |
|---|---|---|
| A gap | None, as in the expected failure | Still `applied` |
| A gap | 3 s | Not `applied` |
| `ID:skipped` | 3 s | Still `applied`: a device reports no skip |

In the one case that it changes, a consumer of MQTT 3.1.1 that follows the manual handles the repetition and sends the same bytes. It would lose `applied` for good, after its decoder was repaired.
The ledger's receipts would also depend on the order of facts, and need a further set for each message. The prototype was dropped.

## A further model review

It ran nothing, and found the proof sound. The only further evidence is a file beside the socket, like [that of positions](../decisions/skips-and-positions.md#a-position-after-a-restart), which can outlast a wipe.
It would show the earlier skip or gap, but not whether the consumer now handles the repetition, as the manual allows. That is the failed attempt again.

## Status

Open, and in the failure model: an application states only what it has handled. Fixes left to try: none. `TestBareAcknowledgementOfASkippedRepetitionIsNotApplied` is an expected failure.
