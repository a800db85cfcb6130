# t-clients-3: a restart of the MQTT bridge lost the acknowledgement of a zone state

- **Found by:** a model tester of the connectors. The second release has it too.
- **Symptom:** the consumer acknowledged a closure once, as the guide says, while the bridge restarted. The zone stayed `not_applied` until some zone changed.
- **Cause:** the bridge starts a clean MQTT session, so the broker dropped the acknowledgement. An entry is repeated until it is acknowledged, but a repeated state asks for nothing.
- **Fix:** a second connection with a persistent session takes the acknowledgements of zone states, and confirms one to the broker only after the node has it. The node rejects one for a state from before its start.
- **Rejected:** making the main session persistent, which would deliver old acknowledgements of gap notices; a field that asks for a repetition, which no existing consumer reads.
- **Cost:** one more connection to the broker. It queues the acknowledgements of entries too while the bridge is away, and the bridge ignores those.
- **Regression (t-b20-1):** a model tester of this fix gave Mosquitto `use_username_as_clientid`. The second connection evicted the main one every second, so nothing was forwarded.
  The main one now opens last, the loss of the other ends nothing, and a broker that refuses the main one is dialed without the other. Test: `TestBridgeForwardsThroughABrokerThatAllowsItOneConnection`. Such a broker has no queue.
- **Limit:** a broker that itself loses an acknowledgement looks like a consumer that sent none. One repetition after a reconnect proved insufficient; see [t-apps-2](t-apps-2-zone-acknowledgement-at-broker-restart.md).
- **Test:** `TestZoneStateThatIsAcknowledgedWhileTheBridgeIsAwayIsApplied`. The tester's script passes.
