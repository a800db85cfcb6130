# A contradicted position hid a robot from zone selectors

- **Found by:** a model review, as a lead. A test of the ledger then showed it.
- **Symptom:** a feed reports a robot in `z0`, and its delayed earlier report with `z1` arrives afterwards. A message to `zone=z0` neither targeted nor required the robot, so it was `complete` without it.
- **Cause:** the ledger marked the position as contradicted, which only clearance reads, and kept the zones of the report that arrived last.
- **Fix:** under the revised rules it also keeps the zones on which the reports differ, until the contradiction ends. `zone=` and `in` match a zone of any report, and `!=` and `notin` exclude only a zone of all.
  The answers to other sites use the same selection.
- **Rejected:** keeping only the newer report, since the order is often unknown; matching every zone, which sends the robot the messages of the whole site.
- **Cost:** meanwhile the member also gets the messages of a zone that it has left, and its receipt counts toward their thresholds.
- **Unchanged:** a position that has merely lapsed selects by its last report, and an unknown one matches no zone. Both block every clearance.
- **Test:** `TestContradictedPositionMatchesTheSelectorsOfEachReport`.

## Status

Fixed. Fixes left to try: none known.
