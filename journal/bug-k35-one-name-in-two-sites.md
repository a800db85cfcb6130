# Two cut-off sites can enroll one name (K35, open)

The developers had documented it, and a model tester of histories showed it. `kernwick sites` reports the conflict, and each member connects only in its own site.

A site cannot tell whether a silent one is enrolling the same name, so the only fix is to refuse enrollments while any site is silent. It was not built: a site cannot be removed,
so one that is lost for good would end enrollment in the whole fleet, including that of the gateways which replace failed voters. Giving each name to one site by a hash has the same effect for a share of the names.

The ring of one-way links was not attempted. A handshake needs an answer, and a tunnel needs established links.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**This is no proof.** Refusing an enrollment during a partition breaks no promise, and the lost site needs only an override.

- **One name in two sites:** call `refreshRosters` before an enrollment, and let `confirmUniqueNames` in `api/enrollment_conflict.go` answer 503 instead of skipping a silent site.
  An audited parameter names the sites to skip. Cost: enrollments during a WAN outage need that parameter, and can then still collide.
- **The ring:** no argument is given, and a ring connects every pair in both directions. A gateway could forward handshake and link datagrams for a pair of enrolled gateways without a link of its own (`transport/link`).
  Cost: a new datagram type, with its own authentication, hop limit and rate limit.
