# Released robots still crashed after a gateway's replacement

`TestRollingUpgrade` from `0865a17` failed in 5 of 8 runs on a loaded machine: a robot of that release had the panic of [OPERATOR-6](bug-operator-6-removed-relay-chosen.md).

**Cause.** That fix is in the device. A released robot still keeps a primary that a list omits while it is fresh.

**Fix.** A relay announces a list that omits a relay only after 5 s. By then the removed relay is stale, and the robot has left it.

**Cost.** Devices learn of a removal, and of any change during those 5 s, that much later.

**Open.** A relay that starts within those 5 s, or is not upgraded, announces the list at once. A working fallback gateway that another displaces from the list stays fresh, so a released robot that uses it can still crash.

**Tests.** `TestListAddsARelayAtOnceAndOmitsOneOnlyWhenItIsStale`, `TestRollingUpgrade`.
