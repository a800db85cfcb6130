# Which process runs a node

## Problem

`kernwick receive --config` ran the node whenever the socket was absent. Under a supervisor it did so in the 3 s pause of a restart, and kept the data directory.
The service then failed at every start, and the robot's application had no socket and no zone state. Run with `sudo`, it also left files that the service's user could not open.

## Options

| Option | Result |
|---|---|
| Never run the node, or only with a flag | Simplest, but it breaks the documented use on a device that has no service |
| A marker file that says that a service has used the directory | Misses the first boot, when `receive` can start first, and makes `receive` wait for ever after a trial of `kernwick node` |
| Wait some seconds before the fallback | A guess about the length of a restart |
| **`kernwick node` takes precedence** | Right in every order of starts |

The node asks for the directory by listening on its socket, which `receive` polls while it runs the node. That needs no new file, so it works wherever the socket does.
Once `receive` has used the socket, it waits for its return instead of exiting, so an ordinary restart causes no additional start of the node.

Ownership is a separate rule. `receive` runs the node only as the owner of the data directory or, before the first start, of its parent.
`kernwick node` refuses only a user other than the one that has already run it there, because a container often runs as root on a new volume of another owner.

## Changed checks

None.
