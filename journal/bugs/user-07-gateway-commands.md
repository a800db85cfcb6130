# Commands accepted mistakes, or gave the wrong advice

- **Found by:** a model tester (user-07, user-08, user-15, user-19, user-23).
- **How it showed:** `gateways replace` with swapped arguments removed the spare. `gateways add` took a running gateway's address. `--timeout` did not wait for a starting gateway. `sites set-voters` advised about publishes. The runbook omitted that a restore loses off-site declarations.
- **Cause:** Missing checks, and one advice for all commands.
- **Fix:** Both mistakes are refused. A stopped member's address stays available to its replacement. An explicit `--timeout` waits while every gateway refuses connections; without it, a wrong address still fails at once. The advice depends on the command, and the runbook lists the loss.
- **Test:** `TestGatewayCommandsRefuseSwappedArgumentsAndAUsedAddress`, `TestTimeoutFlagWaitsForAGatewayThatStartsLater`, `TestAdviceForAnUnknownOutcomeMatchesTheCommand`
