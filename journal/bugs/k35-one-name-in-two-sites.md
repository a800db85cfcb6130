# Two cut-off sites can enroll one name (K35, fixed for devices)

The developers had documented it, and a model tester of histories showed it. `kernwick sites` reports the conflict, and each member connects only in its own site.

**Cause.** The check of the other ledgers skips a silent site. A site cannot tell whether a silent one is enrolling the same name, so any fix refuses enrollments on at least one side of a partition.

**Failed attempt.** Commits `bc47770` and `12938aa` answered an enrollment, a batch, a transfer and a new site with 503 while another site was silent, unless a parameter `skip_sites` named it.
On real processes, the two enrollments then got 503 and 503 instead of 200 and 200. They were reverted, because the new bug was worse than a reported duplicate:

- Both releases document that a cut-off site can enroll. The reproductions of HISTORY-8 and REVIEW-1 rely on that, and failed in their setup.
- One site that was cut off, lost or not yet started ended enrollment in the whole fleet, including that of gateways which replace voters. Four tests of the operator's commands needed the parameter, which permits the duplicate again.

**No fix keeps both promises.** During a partition, site a gets the same packets whether or not b enrolls the name, and so does b. If each may enroll it alone, both do.
Giving each name an owner site only moves the refusal to the names of other owners. Undoing one enrollment afterwards would remove a confirmed robot from its site's clearances.

K35 also names [a ring of one-way links](k35-one-way-ring.md).

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**Not proved against the brief.** The histories are equal, but refusing an enrollment breaks only the released manuals. The bug stays open because of the failed attempt.

Its proposal: a name that starts with a site's name, as default names do, belongs to that site. A cut-off site could still enroll those, gateways included, and only other names would need every site. That needs an upgrade step.

## Second failed attempt

That proposal was built for single enrollments, and discarded. On real processes, the two enrollments got 409 and 409. But the same uses broke as before, because operators choose names such as `spare`:

- The reproduction of HISTORY-8 could not enroll its robot in the cut-off site.
- `TestOperateAFleetWithTheInstalledBinary` could not enroll `renewed` in a healthy site, because other sites were not yet deployed.

Asking only a majority of sites would refuse both too.

## Fix: a device is named by its site and its name

Both attempts took the two enrollments for the fault. They are documented, and no protocol can prevent them while each side may enroll alone. The harm came afterwards, from code that took a name for unique:

| Harm | Now |
|---|---|
| A gateway keyed links by name, so it refused both devices as a fallback | It keys a device of another site by site and name. No node dials such a device. |
| `members renew --all` failed for the whole fleet | Each namesake's renewal goes to `namesakes/SITE/nodes/NAME`. |

Requests already took `SITE/NAME`, and feeds and receipts use indexes.

**Not fixed.** A gateway's name is its identity in consensus, tunnels and relay lists, so other sites still reject one that has a namesake.

## Fix: a new name is unchecked until every site has imported it

A selector with `name=` asked only the sites in which the sender's ledger knew that name. So a message was `complete` without a namesake in a cut-off site.

| Option | Verdict |
|---|---|
| Ask every site for every name | One silent site would keep each message to a name pending, for all 38,000 members |
| Mark an enrollment that has skipped a silent site | Unsound. Site b can answer the check of a's enrollment, be cut off before gossip brings the name, and then enroll it. |
| The member's site proves uniqueness, and puts that in its roster | A second version of the roster for each enrollment, and a new stored format |
| Each ledger proves it for itself | Chosen |

A ledger refuses every name of a roster that it has imported. So once site X has imported a name, X enrolls no namesake, and an earlier one is in X's roster of that time.
For each site, a ledger keeps the first index of the names that lack this proof. Its leader asks every other site whether it has those rosters, waits for the rosters that the answers
name, and commits the result. Until then such a name is treated like an unknown one: every site must answer, a silent one is listed as unverified, and a namesake that its late answer reveals
fails the message with `roster_outdated`. A selector that lists only the member's site needs no proof. An export keeps the unchecked names.

**Cost.** A name that is enrolled while any site is down, cut off or not yet started stays unchecked until that site answers. A message to it is delivered, but without `site=` it is not `complete`.
The sender's site gets the same packets whether or not the silent one has a namesake, so that wait is necessary. While names are unchecked and all sites answer, each leader makes up to 4 calls a second to each other site.

**Not fixed.** The rosters with which a ledger is founded count as checked, and so do those of an export of 0.3.0 or earlier. A site that is started, recovered without a log, or upgraded during the very partition can still omit the namesake.
Otherwise one site that is not yet started or upgraded would keep every message to a name pending.

The proof also assumes that a site keeps what it has imported. One that is restored during a partition can forget a checked name, and enroll it.
The sender's site gets no packet that shows this, so only asking every site for every name would cover it.

**Tests.** `lab/systemtest/namesakes_test.go`, which has the expected failures, and `internal/ledger/fsm/unchecked_names_test.go`.

## Changed checks

| Check | Change |
|---|---|
| The expected failure `k35_two_sites_enroll_one_name.py` | Deleted. It required a refusal, and both enrollments still return 200. |
| `TestNameEnrolledDuringAPartitionIsReportedAndConfinedToItsSite` | Now `TestNameEnrolledDuringAPartitionNamesAWorkingMemberOfEachSite`: both devices use one gateway, and confirm |
| `TestAuthorizeAcceptsOnlyCurrentMembers` | Its case of a duplicate name moved to `TestOnlyAGatewayOfAnotherSiteNeedsAUniqueName` |

## Fix in 0.5.0: a recovery without a log

The rosters with which such a ledger is founded are now unchecked. `TestSiteThatIsRecoveredWithoutALogAwaitsANamesake` is a regular test.
Until every other site has answered once, a message of that site to a name without `site=` is delivered, and is not `complete`.

**Attempt for a start, reverted.** With the founding roster of every start unchecked, the test of a start passed too. But a site that is not yet deployed
then keeps each message to a name pending in a fleet without any fault. A starting site gets the same packets from a site that never ran as from one that is cut off and has a namesake.
