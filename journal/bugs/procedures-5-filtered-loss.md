# Audit filters hid lost history

A model tester of the operator's procedures asked `audit explain --at` about a time whose release a forced recovery had lost. It answered "the zone was clear", with exit code 0.

**Cause.** `history_lost` has the time of the detection, so a filter by time, kind, message or member dropped it.

**Fix.** The ledger keeps the period of each loss, from the last command before the resumption. An export whose filter may cover lost events, but omits the marker, ends with a gap.
Searching the log for the marker was rejected, since it would read everything after the period.

**Cost.** Such exports now exit with 3. **Open.** A loss from before the revised rules, or an export without a quorum, has only the marker.

**Test.** `TestFilterThatOmitsTheMarkerOfALossGetsAGap`.
