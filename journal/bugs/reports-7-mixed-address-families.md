# Gateways of different address families never connected

A model tester of the users' reports gave two gateways IPv4 addresses and one an IPv6 address. `init` accepted the file, and the site never started.

**Cause.** A relay binds only the family of its own address, and nothing compared the families.

**Fix.** `init`, `sites add`, `gateways add`, `members enroll` and `members import` refuse a relay or gateway whose family differs from another one's, unless it listens on `[::]`.

**Cost.** None.

**Open.** A roster has no `listen`, so the commands cannot check that the existing nodes listen on `[::]` too. The error says that they must.

**Test.** `TestMixedAddressFamiliesNeedADualStackSocket`.
