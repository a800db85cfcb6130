# Packages depended on the checkout's umask

A model tester of the operator's tools built a release from a clone with umask 077. Every file differed, and `alerts.yaml` had mode 0600.

**Cause.** `cp` keeps the modes of its sources. **Fix.** `packaging/build` sets the modes before it packs. **Cost.** None.

**Test.** `TestReleaseIgnoresTheModesOfTheCheckout`.
