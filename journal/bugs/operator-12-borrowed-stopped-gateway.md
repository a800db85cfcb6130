# `sites add` borrowed a gateway that was down

A model tester of the operator's tools added a site of one gateway while another gateway was unreachable. The site never had a quorum.

**Cause.** The choice of voters ignored connections, and a first boot needs every voter.

**Fix.** The command borrows connected gateways. If they are too few, it takes gateways that are not known to have started, with a note, and otherwise refuses. Refusing those too broke the setup of several new sites at once.

**Cost.** The command asks every site for its gateways.

**Open.** A borrowed gateway that fails between the command and the site's first boot must be started again, on any disk.

**Tests.** `TestAddedSiteBorrowsOnlyConnectedGateways`.
