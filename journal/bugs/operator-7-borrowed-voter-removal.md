# Removing a borrowed voter ended another site's quorum

A model tester of the operator's tools removed a gateway that voted for a site with one voter down. That site lost its quorum permanently.

**Cause.** Only the gateway's own site counted its working voters.

**Fix.** The API counts the active voters of each borrowing site too.

**Cost.** The removal is also refused while a needed voter copies payloads. A borrowing site that does not answer still prevents nothing, so that a stolen gateway can be removed during an outage.

**Tests.** `TestRemovalOfABorrowedVoterKeepsTheWorkingQuorum`.
