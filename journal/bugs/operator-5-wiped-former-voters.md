# Wiped former voters started a second ledger

A model tester of the operator's tools moved a site's votes to three added gateways, and restarted the first three with empty disks. They elected a leader of their own, and answered 404 for a complete message.

**Cause.** They took `rosters.bin` for current. It named them as the voters of a first boot, and made them reject the real voters, so no newer roster could arrive.

**Fix.** A gateway accepts a link from a gateway whose index is beyond its roster, for rosters only. Such a peer may have been removed, so two must send the same roster.
A ledger delays its first boot until 2 s after the start of the process, and an empty log follows the voters of the newest roster.

**Cost.** A first boot takes 2 s longer. The keys of two removed gateways can together mislead a wiped gateway that has not yet got a newer roster.

**Open.** The fork remains possible if the gateways have also lost their [saved rosters](k1-former-sole-voter.md), and no listed gateway with a newer roster, and fewer than two unlisted ones, reach them in those 2 s.
Their files equal those of a new fleet. It ends once they reach the voters.

**Tests.** `TestWipedFormerVotersJoinVotersThatTheirRosterLacks`, `TestRosterNeedsTwoUnlistedGatewaysThatAgree`.
