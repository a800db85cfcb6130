# An oversized message disrupted the zone state on MQTT

A model tester of the devices sent a 4 MB patch through a broker with a packet limit of 1 MB. The consumer got 10 zone states in 10 s instead of 100, and its acknowledgements were lost.

**Cause.** A refused publication ended the bridge's session, once a second.

**Fix.** The bridge sends nothing above the limit that the broker announces, and repeats a refused publication on the same connection. The entry still blocks later ones. There is no cost.

Test: `TestEntryThatTheBrokerRefusesKeepsTheConnection`.
