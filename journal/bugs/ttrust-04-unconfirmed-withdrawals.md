# The exit codes of `tokens revoke` and `authority retire` misled (ttrust-04, tupgrade-06)

Model testers found two cases.

- Through a gateway of 0.4.0, both commands exited with 0 without any confirmation, also while a cut-off gateway accepted the token.
- With 78 healthy gateways on 4 cores, `retire` exited with 3 and named 8 of them, which confirmed at the next call (one run).

**Cause.** The commands took an absent list of unconfirmed gateways for a confirmation. They also asked only once, for 2 s.

**Fix.** Both answers have `confirmed_gateway_count`. Without it, the commands exit with 3 and ask for an upgraded gateway. They also ask again for as long as more gateways confirm.

**Cost.** While a gateway is silent, they wait 4 s and not 2 s. `RevokeToken` of the Go client returns an `UnconfirmedRevocationError` through a gateway of 0.4.0.

**What stays.** While any gateway runs 0.4.0, both exit with 3, and the error now says to upgrade it. That release has no call that reports what it has written to `known-rosters.bin`, so 0 could be false.

**Tests.** `TestWithdrawalThroughAGatewayThatAsksNoOtherIsUnconfirmed`, `TestConfirmationIsRepeatedWhileMoreGatewaysConfirm`
