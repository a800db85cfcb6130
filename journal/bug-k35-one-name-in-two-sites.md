# Two cut-off sites can enroll one name (K35, open)

The developers had documented it, and a model tester of histories showed it. `kernwick sites` reports the conflict, and each member connects only in its own site.

A site cannot tell whether a silent one is enrolling the same name, so the only fix is to refuse enrollments while any site is silent. It was not built: a site cannot be removed,
so one that is lost for good would end enrollment in the whole fleet, including that of the gateways which replace failed voters. Giving each name to one site by a hash has the same effect for a share of the names.

The ring of one-way links was not attempted. A handshake needs an answer, and a tunnel needs established links.
