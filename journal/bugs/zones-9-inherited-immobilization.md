# Immobilizations and positions survived a resumption (ZONES-9, ZONES-18)

A model tester of zones recovered a ledger from a running voter that had missed the withdrawal of an immobilization, and the zone was clear.
Immobilizations and positions also survived a cold start of three of five voters.

Only a gap of the leader's clock ended them, and a voter that kept running has none. Under the revised rules, each epoch after a resumption
ends them. A forced recovery also clears `PositionsNeverLapse`, since the lost history may have switched lapsing on.
The cost: a site without a feed must repeat that setting after a forced recovery.

A source's inherited `ttl` and sequence still survive. A lost enrollment or addition to `robot_classes` is left to the operator's check.

Tests: `TestResumptionWithoutAClockGapEndsImmobilizationsAndPositions`, `TestForcedRecoveryMakesPositionsLapseAgain`.
