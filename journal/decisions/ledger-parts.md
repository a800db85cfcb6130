# A table of operations, and the parts of the ledger's state

Superseded by [the ledger's packages](ledger-packages.md): the parts are now packages, and two switches dispatch the operations.

**Operations.** A request was a struct of 28 pointers, of which one was set, and eight switches chose among them. An operation is now a type with a `submit` method, and a
mutation also has `validate` and `apply`. One table gives each its CBOR key, so stored logs and the nonces of released gateways are unchanged. A table of function
values was the alternative; with interfaces the compiler reports a missing `submit`. Decoding reads a request's bytes three times instead of once, which was not timed by itself.

**State.** `state` had grown to 236 methods, each of which could touch every field. A script listed the fields that each method reaches through its calls. The result had clear strata:
no method about messages needed positions or zones, apart from the publish itself, and none about positions needed messages.

| Part | Methods | May use |
|---|---|---|
| `stateCore` | 16 | |
| `siteTable` | 26 | the core |
| `memberRegistry` | 36 | sites |
| `recentMessages` | 21 | sites |
| `messageStore` | 65 | recent messages |
| `zoneRegistry` | 34 | members and messages |
| `state` | 38 | all |

A part embeds those that it may use, so the compiler enforces the direction and no call changed. Named fields would show the owner at each call, but the change would then no longer be
mechanical. A higher part can still write a lower part's fields, and `scalars` stays one struct because snapshots store it so.
