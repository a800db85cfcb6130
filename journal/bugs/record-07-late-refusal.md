# A robot that refused a closure late was fresh without it (record-07, J16)

- **Found by:** a model tester of the record, after a lead from a model review.
- **Symptom:** a decoder rejected the payload after the zone was clear, and the robot was then ready and fresh.
- **Cause:** a refusal resolves a message, so the relay gave a lease.
- **Fix:** the ledger revokes the lease at the refusal or after 2 s without a receipt, and [the relay covers the time before](../decisions/ended-permits.md#two-holes-in-the-first-rule).
- **Cost:** such a robot stands still until it confirms a payload or the zone opens. One that refuses a reopening gets no lease for 3 s. One that returns after over 2 s needs a further commit before its lease.
- **Tests:** `TestRobotThatRefusesAPayloadGetsNoLeaseUntilItConfirmsOneOrTheZoneOpens`, `TestOverduePayloadRevokesTheLeaseBeforeALateRefusal`, `TestRefusedPayloadWithholdsTheLeaseUntilTheLedgerHasRevokedIt`,
  `TestPayloadThatAnAttachResolvesCountsAsRefusedUntilItsClaim`.
