# Lost history dropped the wait of a shortened stop guarantee

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** `max_staleness` was lowered from 40 s to 2 s, and all voters were wiped. A zone was clear 31 s before the open state of a cut-off robot ended.
- **Cause:** a robot keeps its limit until its next start, and only the lost ledger knew that limit.
- **Fix:** the roster, which gateways and gossip keep, has `FormerStopTime`: the longest `max_staleness` plus `braking_time` that was ever shortened. After a loss, every robot is assumed to have had it.
  The settings of the fleet file would not suffice, since a limit can be raised and lowered again. Earlier releases forward the value as a revoked token.
- **Cost:** after a loss, a silent robot blocks that long, and a restarted one does not clear a zone earlier.
- **Not covered:** a guarantee that was both declared and shortened before the last voter was upgraded.
- **Test:** `TestLostHistoryKeepsTheWaitOfAShortenedGuarantee`.
