# receive adopted the output directory of another node

A model tester of the devices gave `receive` another robot's `.kernwick`. Its cursor skipped a closure, which got no file and became `applied`.

The directory named no owner. It now has the file `owner` with the node's site and name, and `receive` refuses another node. That costs two syncs, once.
A directory of an earlier release is adopted by the first node that opens it. Its cursor has [bare IDs](k5-bare-cursor.md), so a foreign one can still skip files, but applies nothing.
Test: `TestDirectoryOfAnotherNodeIsRefused`.

A model tester of the connectors then reused a directory in another fleet with the same names. The owner now includes the fleet authority's key, which the socket's health reports. Test: `TestDirectoryOfAnotherFleetIsRefused`.
The same tester showed that the site in the owner made `receive` refuse its own directory after `members transfer`. Names are unique in a fleet, so the site is gone. Test: `TestReceiveResumesInItsDirectoryAfterATransferToAnotherSite`.
