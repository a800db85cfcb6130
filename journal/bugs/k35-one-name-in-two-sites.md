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
A selector with `name=` and no `site=` omits a namesake that the sender's site has not yet learned of.

## Changed checks

| Check | Change |
|---|---|
| The expected failure `k35_two_sites_enroll_one_name.py` | Deleted. It required a refusal, and both enrollments still return 200. |
| `TestNameEnrolledDuringAPartitionIsReportedAndConfinedToItsSite` | Now `TestNameEnrolledDuringAPartitionNamesAWorkingMemberOfEachSite`: both devices use one gateway, and confirm |
| `TestAuthorizeAcceptsOnlyCurrentMembers` | Its case of a duplicate name moved to `TestOnlyAGatewayOfAnotherSiteNeedsAUniqueName` |
