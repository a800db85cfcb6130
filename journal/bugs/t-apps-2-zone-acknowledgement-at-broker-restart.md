# t-apps-2: a restart of the MQTT broker lost the acknowledgement of a zone state

- **Found by:** a model tester of clients and connectors. It is what remained of [t-clients-3](t-clients-3-lost-zone-acknowledgement.md).
- **Symptom:** the broker was killed while the consumer acted on a closure. The consumer reconnected before the bridge and repeated its acknowledgement once, as the reference said. The zone stayed `not_applied`, and its door locked, until some zone changed. Nothing clears wrongly.
- **Cause:** the broker had not saved the bridge's persistent session, so the acknowledgement had no subscriber.

## Why the bridge cannot recover it

The broker keeps nothing of that acknowledgement. The bridge therefore receives the same packets as from a consumer that has hung before it stopped the robot, and must report the same for both: not `applied`.
Only a further acknowledgement tells them apart, and such a consumer sends one only for a new `id`. These were rejected and not built:

- **A new state from the ledger after each reconnect of the bridge.** It needs a new operation on the socket and in the node, and a broker that keeps restarting would keep changing the state of the whole site.
- **Another spelling of the ID, or one publication with no ID or an earlier one.** It depends on how a consumer compares IDs, and can crash one that requires the field. An earlier ID would be acknowledged for the wrong list of zones.
- **A faster reconnect.** It only narrows the race.

## The rule for consumers

- **Change:** the guide now tells a consumer to repeat its acknowledgement about once a second while publications with that `id` arrive. The bridge subscribes before it publishes, so a response to a publication has a subscriber, and the next repetition repairs any other loss. The bridge and the node are unchanged.
- **Real processes:** with that rule, the tester's case unlocked the door 0.8 to 1.1 s after the consumer's reconnect in 3 of 3 runs, and in one run of the second release. The original consumer still fails.
  Of 30 random restarts of a broker without persistence, none left the closure unapplied; the longest wait was 1.3 s.
  A consumer that acknowledged every publication held in 30 restarts of the broker, 10 of the bridge and 10 of the node.
- **Cost:** the table has the CPU time of the node, the bridge and Mosquitto together, in three pairs of 20 s for each row, on an overloaded machine. The node wrote nothing, the bridge logged nothing, and the fleet's datagram rate showed no increase beyond its variation.

| Repetitions | Without, ms/s | With, ms/s |
|---|---|---|
| One a second | 42 to 55 | 47 to 54 |
| One for each publication | 35 to 42 | 49 to 80 |

- **Test:** `TestConsumerThatAcknowledgesEachZonePublicationRepairsALostAck` also requires that the lost acknowledgement applies nothing. It times out if the bridge does not repeat an unchanged state.

## Status

Open for a consumer that acknowledges each `id` once, or once more after a reconnect, as the second release's guide allowed. `TestConsumerThatAcknowledgesEachZoneIDOnceSurvivesABrokerRestart` is its expected failure.
The next change of any zone of the site ends the block.
