# Tokens reached beyond their senders and sites (operator-12, clients-12)

Model testers took a backup of all senders with an admin token for one, and read the name of another site's robot in `publication.to` with a token for one site.

**Cause.** The check for the whole fleet looked only at a token's sites. The event stream and the export each removed only an event's members.

**Fix.** A token for some senders gets 403 for requests about the whole fleet, for a recovery, and for a new join token, whose device would read every sender.
One function redacts events for both readers, including a selector with a name outside the token's sites, also in the events of artifacts and rollouts.

**Cost.** Such an admin token loses those requests.

**Tests.** `TestAdminTokenForOneSenderReachesNoOtherMessages`, `TestTokenForOneSiteReadsNoSelectorWithOtherNames`
