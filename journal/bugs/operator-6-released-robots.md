# Released robots still crashed after a gateway's replacement

`TestRollingUpgrade` from `0865a17` failed in 5 of 8 runs on a loaded machine: a robot of that release had the panic of [OPERATOR-6](operator-6-removed-relay-chosen.md).

**Cause.** That fix is in the device. A released robot still keeps a primary that a list omits while it is fresh.

**Fix.** A relay announces a list that omits a relay only after 5 s. By then the removed relay is stale, and the robot has left it.

A relay also waits 5 s after its own start, since it cannot know when the last removal was. A fallback gateway that another displaces from a site's list keeps working,
so it now reports itself as stale to that site's devices. On real processes, with 6 robots of `0865a17` on such a gateway, all 6 crashed before and none after. Nor did any of `77f2f04`.

**Cost.** Devices learn of a removal, and of any change during those 5 s, that much later. A relay sends no list in its first 5 s.

**Open.** A relay that is not upgraded announces the list at once. With every node on `0865a17`, 3 of 3 robots crashed at their site's next enrollment.
A scanner of `0865a17` that relays through a displaced fallback crashes even if every gateway is upgraded, when a stale gateway of its site sends it the list.
`tools/bug-check/operator6_displaced_fallback_crashes_relay.py` is the expected failure.
The gateway is not stale toward relays, because they learn of other fallbacks only from their own site's gateways, which are then down.

**Tests.** `TestListAddsARelayAtOnceAndOmitsOneOnlyWhenItIsStale`, `TestFirstListWaitsForARelayThatWasRemovedBeforeTheStart`, `TestRobotsLeaveADisplacedFallbackBeforeAListOmitsIt`, `TestRollingUpgrade`.
