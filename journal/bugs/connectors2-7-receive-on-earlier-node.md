# receive failed on a running node of the earlier release

A model tester of the connectors restarted only `receive` after a package installation. It wrote one file, and then exited at every start: the node rejected the [new cursor text](k5-bare-cursor.md).

The socket's client now repeats such a request with bare IDs if the node's health has no `fleet`. That node takes them as handled. It costs two requests more for each commit, until the node is restarted.
Test: `TestClientCommitsAtANodeThatParsesOnlyBareIDs`.
