# A restore revived a retired root and a used join token (user-01, 14, 16; operator-11; reports-73; J30)

Model testers restored a backup from before a rotation, a delegation or a join. The retired root was current again, and its admin token changed the fleet. New gateways could not reach the restored one.
A token for one device admitted a second. `join` succeeded with a certificate of the retired root, and `authority status` showed no problem.

**Cause.** Only removals and revocations outlasted a history, and only they caused a write of `known-rosters.bin`. The files in `fleet/nodes` stayed those of `init`. The issuer was used without a look at the gateway's own roots.

**Fix.** The issuer and the uses of join tokens are saved in that file, and cross histories as removals do. `authority` commands update the rosters in `fleet/nodes`.
`sites recover --dir` refuses a gateway that accepts a root which the directory has retired. An issuer of a retired root signs nothing, and the status names it. [The decision](../decisions/forward-trust.md) has the options and costs.

**Limit.** What neither a gateway nor the directory knows is lost with the history: the restored site has the same bytes with and without that change.

**Tests.** `TestGatewaySavesDelegationsAndTokenUsesOutsideItsData`, `TestRestoreOnReinstalledGatewaysKeepsTheRetirement`, `TestRestoreRefusesGatewaysThatAcceptARetiredRoot`, `TestRetirementAndJoinOfALostHistoryHold`, `TestGatewayThatReturnsAfterARestoreRepeatsTheUseOfAJoinToken`
