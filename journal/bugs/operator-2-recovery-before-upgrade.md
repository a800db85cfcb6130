# `recovery` closed no zone in a fleet that the first release had created

A model tester of the operator's tools wiped all voters of an upgraded fleet. The loss was detected, and every zone stayed open.
The genesis roster has no settings, so the empty ledger followed the first release's rules, which have no zones, until its upgrade.

The leader now commits the [revised rules](../decisions/revised-rules.md) before the settings, and `applyUpgrade` closes the zones if the ledger has
ever lost history. The ledger cannot tell whether that history had closures. The cost: a site that lost history under the first release
gets the holder `recovery` when it is upgraded.

Test: `TestUpgradeClosesZonesAfterAnEarlierLossOfHistory`.
