# Robots never learned that their fallback gateways were replaced

A model reviewer replaced the gateways of one site, and stopped those of another. The second site's robot knew no running gateway.

**Cause.** A device adopts a relay list only with a higher version. That was the version of its own roster, although the list also depends on the other sites'.

**Fix.** The version is the roster's times 2^20, plus the number of enrollments and removals of gateways in other sites. Gateways send that number to their site's relays, which now pass the fallbacks on.
Robots need no change. Raising the roster's version in the ledger was not built: it would not work while the site has no quorum, which is when its robots use the fallbacks.

**Cost.** In a fleet of several sites, a device gets the list on each new link even if its roster has never changed. A device that has such a list ignores those of relays that are not yet upgraded.

**Test.** `TestRobotLearnsThatItsFallbackGatewaysWereRemoved`.
