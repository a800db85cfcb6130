# A wiped gateway never rejoined after its peers were replaced

A model tester of the operator's tools replaced two of three gateways and wiped the third. It stayed unreachable, and accepted a revoked token.

Its `rosters.bin` listed no running gateway, so it rejected them all. [The exchange of rosters with unlisted gateways](operator-5-wiped-former-voters.md) fixes that, at no further cost.
`TestWipedFormerVotersJoinVotersThatTheirRosterLacks` requires such gateways to become ready.

**Open.** A wiped device, or a relay without its saved rosters, whose configured gateways have all been replaced still finds none, because nobody dials it.
