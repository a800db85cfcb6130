# Site settings, and changing the state machine during a rolling upgrade

## Problem

Clearance read `robot_classes` from the leader's `node.yaml`. A model review edited two of three gateways, and one zone was clear
or blocked depending on who led. `history` had the same fault: it decides when a status becomes a 410 and a key is forgotten.
The other limits decide only whether a request is refused, so they stay in `node.yaml`.

## Where the settings live

| Option | Result |
|---|---|
| In the ledger's scalars | Voters that all lose their disks return to the fleet file's classes, which may be fewer. |
| A flag per member, set at enrollment | Cannot be corrected for a class, and has no room for a stop guarantee. |
| In the roster (chosen) | Relays keep a copy, and a ledger already adopts a newer roster from them. Genesis needs nothing new. |

The roster's encoding has no optional fields, and a relay of the earlier release closes the link on trailing bytes. A second
message type would have needed a negotiation, and an old relay would have forwarded the same version without its settings.
The settings are therefore entries of the revoked-token table whose IDs begin with a zero byte. Old relays store and forward
them unchanged. It is inelegant, and confined to `settings_encoding.go`. The default settings take one of 4,096 entries.

## When new rules start

The first idea was that an upgraded leader proposes its own settings. That has two faults. The answer still depends on who leads
at that moment. And a follower on the earlier release skips the command, writes a snapshot, and differs from the others for good,
in its audit numbers too.

Voters ignore messages of unknown kinds, so each upgraded voter announces its configuration every 250 ms. When the leader has a
recent announcement of every voter, it commits the union of the classes and the longest history. The presence of settings is then
the switch for every new rule, so an old log replays as before. The cost: a site with a dead voter keeps the old rules until
that voter is replaced.

The earlier release stored `ttl: none` and "never set" alike. An upgraded voter notes the difference when it applies such an entry,
and announces it. If all voters have it only in an old snapshot, positions lapse, which is the safe error.
