# T-OPS-6: replacing every voter of a first-release site lost its ledger

- **Found by:** a model tester of upgrades.
- **Symptom:** `sites set-voters` named three new gateways while the old ones ran the first release. In 5 of 7 runs the new voters began an empty ledger, and every accepted message was a 404.
- **Cause:** the first release's leader drops the old voters from the roster at once. The new ones then take their empty disks for a first boot.
- **Fix:** a gateway answers 409 to a change that keeps no voter of a site without settings. The command line refuses it if its gateway runs the first release. With one voter kept, a cold start needs that voter's log.
- **Remainder (t-b26-1):** a model tester of that fix kept a voter that the previous change had added while it was down. It had no log, and the ledger was lost.
  The kept voter must now be reachable, caught up and without a failing disk. The gateway asks the leader first. The tester's script passes.
- **Cost:** such a site replaces its voters in two steps, and a sole gateway is upgraded before it is replaced. The command line reads the site before each change of voters.
- **Limit:** a gateway of an earlier release still forwards the change from another client, and one of the second release from any (K17). The new voters themselves have no guard.
- **Tests:** `TestReplacingEveryVoterOfAFirstReleaseSiteIsRefused`, `TestFirstReleaseGatewayGetsNoChangeOfEveryVoter`.
- **Status:** fixed for this release's gateways and command line.
