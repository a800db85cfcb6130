# user-03, user-04: `audit explain --at` described the start of the clear period

- **Found by:** a model tester, as an operator.
- **Symptom:** it listed a robot that had left, and omitted one that had entered. It also said "clear" for a time during a power cut of all gateways.
- **Cause:** it read only the event that starts the period. No event marked when an outage began.
- **Fix:** it follows the `position` events from there. The `epoch` event has the time since the last command, and the explanation says if the given time falls into that.
- **What remains:** an idle ledger commits only every 30 s, so the outage is an upper bound. A loss of the quorum that ends without a cold start leaves no event. An event for each election could not tell that from an idle ledger's ordinary failover.
- **Tests:** `TestAuditExplainNamesTheRobotsInTheZoneAtTheGivenTime`, `TestAuditExplainShowsAPowerCutDuringAClearPeriod`.
