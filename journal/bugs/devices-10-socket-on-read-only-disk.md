# The node did not start on a read-only disk

A model tester of the devices restarted `kernwick node` in a read-only directory. It exited, because it could not replace its socket, so the cause was `unreachable` and not `storage_full`.

The node now starts, and repeats the creation of the socket while the disk is read-only, full or failing. Other errors remain fatal. There is no cost. Test: `TestSocketIsCreatedOnceTheDiskRecovers`.
