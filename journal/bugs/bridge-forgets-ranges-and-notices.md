# The MQTT bridge lost handled ranges and gap notices (clients-03 and 04, assumptions-13)

Model testers showed the first two on real processes, and read the third in the MQTT standard.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| clients-03 | After a restart of the broker and a wipe, a handled closure was refused | Each session built its `cursor` from the last entry alone | A lane starts from the node's last 32 ranges, at one request for each sender and session | `TestCursorKeepsTheEntriesOfAnEarlierSession` |
| clients-04 | With `--commit broker`, a retained notice replaced an unread one | A sender has one topic for its notices | A notice covers the unread ones before it. Waiting for a subscriber would block consumers that take no notices. | `TestRetainedNoticeCoversTheUnreadOnesThatItReplaces` |
| assumptions-13 | A consumer could ignore a message that a broker had reordered | The guide gave the steps for `--commit ack` for both modes | The guide separates them | None: no such broker was run |

With `--commit broker` the bridge learns only that the broker has a message, and MQTT orders only within a topic. So order across subjects needs one topic for each sender.
