# Two cut-off sites could enroll one name (K35)

The developers had documented it, and a model tester of histories showed it: both enrollments returned 200.

**Cause.** The check of the other ledgers skipped a silent site.

**Fix.** A site cannot tell whether a silent one is enrolling the same name, so it must refuse. An enrollment, a batch, a transfer and a new site first ask every other ledger, and get a 503 before
any commit if one is silent. If a site falls silent between that and the check after the commit, the answer is a 503 too.
A site cannot be removed, so one that is lost would end enrollment in the fleet. `skip_sites` therefore names the sites that need not answer. The gateway logs an enrollment that skips one, and the audit log does not record it.

Giving each name to one site by a hash was not built: a silent site would still block a share of the names, and each added site would move names.

**Cost.** One more round trip to each site. While any site is cut off or not yet started, these requests need `skip_sites`.

**What remains.**

- Two members can still have one name if a site was skipped, if a partition begins between the two checks (at least one request then gets a 503), or if `sites add` overlaps an enrollment
  of one of its names, since a site cannot be withdrawn. `kernwick sites` reports it, and each member connects only in its own site.
- A ring of one-way links carries nothing (`TestRingOfOneWayLinksCarriesMessagesAfterAnIdleStart`), and no fix was attempted. A gateway could forward handshake and link datagrams for two gateways without a link of
  their own. That needs a new datagram type, with its own authentication, hop limit and rate limit.

**Tests.** `TestSilentSitePreventsNewNames`, `TestSiteThatFallsSilentAfterTheCommitLeavesAnEnrollmentUnconfirmed`.
