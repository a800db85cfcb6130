# The MQTT bridge ignored the acknowledgement of a gap notice

A model tester of the devices let one message expire while a robot was off. The bridge repeated its gap notice forever, and no later message reached the consumer.

`waitForAck` compared IDs with `==`. A gap's ID had gained `GapStart` and `GapExpired`, which its text omits, so no parsed ID was equal to it. The only test of a gap used `--commit broker`.
The bridge now compares the text. There is no cost. Test: `TestAcknowledgedGapNoticeUnblocksLaterMessages`.
