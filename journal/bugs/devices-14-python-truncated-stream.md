# The Python client took a crash of the node for a replaced subscription

A model tester of the devices killed the node between two frames, and `subscribe` returned normally.

`HTTPResponse.readline` returns no bytes for a truncated chunked body. The client now reads each frame's first byte with `read`, which raises `IncompleteRead`. There is no cost.
Test: `TestSubscriptionEndsNormallyOnlyWhenItIsReplaced`.
