# One damaged record deleted the intact messages after it

A model tester of the devices damaged message 2 of 20 after their history had ended. The leader had changed after message 15. The application got a gap for 2 to 16.

A gap for purged messages names only the epoch of its end. `trimGap` looked for stored messages in that epoch alone, so the gap passed and released those of the earlier one.
It now looks at all of them, and ends each part at a stored message's predecessor, in that predecessor's epoch. There is no cost. Test: `TestGapOfALaterEpochKeepsTheIntactMessagesInItsRange`.
