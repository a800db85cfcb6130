# An entry that MQTT cannot take blocks only its sender

## Problem

The bridge had one entry outstanding in all. A patch above the broker's limit, or a topic without a subscriber, blocked every sender, and only the robot's log said so.
A stopped consumer with a persistent session got one more queued copy of a 4 MiB patch each second.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where do a blocked sender's entries wait? | In the bridge: unbounded memory. One subscription for each sender: a node has one. | On the node's disk. `one_per_sender` hands over the next entry after the commit of the last. A payload above 64 KiB is read again for each attempt. |
| A broker disconnects for a limit that it does not announce | A connection of its own for the zone state: some brokers allow only one | Reconnect at once. The entry's backoff outlasts the session. |
| Repetitions | Backoff alone still fills a queue over hours | Backoff and a message expiry. After 30 s a mock broker holds 1 unexpired copy of the patch. |
| `--commit broker` without reason code 0x10 | Publishing without deleting repeats a command at an unchanged robot | Probe an unused topic, and publish nothing without that code. My first probe topic matched `#`, and reached consumers. |
| A lost acknowledgement of a zone state | Requiring repetitions left consumers that acknowledge once stuck | The text of the `id` changes every 2 s until it is acknowledged |
| How does the cause reach the gateway? | A claim: frozen in v1, and stored by the ledger. A poll: released relays close the link on other bytes. | A control message, negotiated in the handshake's optional suffix, and forwarded with the presence. It is soft state. |
| The VDA 5050 recipe | One payload for all robots cannot carry each one's `serialNumber` | Withdrawn |

## What remains

An embedded decoder that hangs, instead of failing, causes no stall report.

## Changed checks

| Test | Now |
|---|---|
| `TestEntryThatTheBrokerRefusesKeepsTheConnection` | `TestEntryThatCannotBeTakenBlocksOnlyItsSenderAndShowsTheCause` has both limits, and checks the zone state and another sender instead of a log line |
| `TestConsumerThatAcknowledgesEachZoneIDOnceSurvivesABrokerRestart` (t-apps-2) | A regular test |
