# Artifacts

**Problem.** A model review played an operator who keeps a fleet on one map. A robot that was enrolled later got none, and no list
showed it as missing. A wiped robot installed the older of two retained versions while the newer one's status said `applied`. "Who lacks
v42?" had no answer once the message was purged. All three follow from one thing: a message has frozen targets, and its receipt is history.

The options below were compared by reasoning. Only the chosen ones were built.

## Invariants

1. Only the origin changes a *plan*, the list of an artifact's assignments. A site's copy moves only to a higher revision.
2. A site commits a plan only after a majority of its voters has every version that the plan can assign there.
3. While a site is serving, the last message of the artifact that targets a member has the member's version, and is retained.
4. A relay offers a device no message of an artifact but the last that targets it.
5. A confirmation belongs to the member's latest start.

The simulator checks 2 and 3 after each command (`internal/ledger/fsm/artifacts/invariants.go`).

## From the origin to the sites

| Option | Result |
|---|---|
| A message to each site's gateways | Its targets are frozen, and a ledger does not read its relays' feeds. A site that is added or restored would need a second mechanism. |
| Gossip, like rosters | Every relay would store every plan, and a ledger would learn of a version before it has the bytes. |
| Each site watches every other | 3,540 standing calls in a fleet of 60 sites, also without any artifact |
| **The origin's leader compares and pushes** | Chosen. It costs nothing without artifacts. |

The leader asks each site for its revisions every 5 s, and sends a changed plan at once. The site answers with the versions that it lacks. Each of
them is then sent exactly as a gateway sends a large publish: the site's leader pulls it, its voters pull from the leader, and the command is proposed once a majority has
synced it. So the safety of the bytes needs no new protocol. A new site, one that was cut off, and one with a new history all look the same: their revision is lower.
A plan goes only to the sites that one of its selectors has ever allowed, so 60 local maps cause no traffic between sites.

**Bytes before the plan.** The first design committed the plan at once and fetched afterwards. For the length of the transfer the site then knows that its
version is superseded and has no other, so it has to withdraw the old one from every device, and each application gets a gap notice before every version.
With the bytes first, a site is either behind or complete. The cost is that a slow version also delays later changes of the same artifact, unless they remove it.

**Histories.** A revision is the origin's message epoch and a counter. Epochs carry the number of the history, so no clock takes part.

| The origin has lost a change that sites have | Result |
|---|---|
| It publishes its recovered plan again | 59 healthy warehouses would roll back because one was restored. |
| It adopts the highest revision of any site | Histories would merge, and it may lack the bytes. |
| **Sites keep it until the next change** | Chosen. The status names them as `ahead`, and is not complete. |

After such a loss the origin sends its plans to every site, since a lost selector may have named any.

A site that has lost history cannot trust its messages. A robot with a lost message 7 claims "1 to 7", which covers the recovered message 5 with an
older version. So every message through `VoidNumber` is expired and its claims are ignored. New ones wait for the resume, which gives the origin
time to replace an old plan. Every device then gets its version again. An upgrade voids no message, so it needs no transfer.

The first version took the bytes of a recovered site for granted. But a majority had them, and the survivor need not be among it: the ledger then had the plan, no voter had
the version, and its devices stayed pending for ever. A site now marks its copies as unverified after a loss, and the origin sends them again, which costs one sync where they exist.

## Withdrawing a version from some devices

The message of v41 targets A and B. A is then assigned v42, and wiped. The message must stay for B, and A must not get it.

| Option | Result |
|---|---|
| Expire it, and publish again when a device turns out to lack it | The ledger cannot tell a wiped device from one that has not repeated its claims yet, because no relay forwards a claim of a gap. |
| Expire it, and publish again for the others | Each canary costs a transfer to the whole site. |
| One message for each device | Exact, but 633 messages for each version and site, whose claims differ and never merge |
| A feed record that removes targets | A new kind in feeds, pages, exports and the relays' index |
| **One sender for each artifact and site; relays offer only a device's last message** | Chosen. A relay's cursor already knows the last retained and the last purged message for its device. |

A relay treats an earlier message as expired, also in the middle of its transfer. A device that loses its assignment gets an empty message that is expired
in the same command. It has no subject, by which a relay withholds it even before the record of the expiry arrives.

## Restarts

Zone state is published again after each start, which would be 4 MiB here. But each start already repeats its claims with its incarnation, also for messages that it
has deleted. So the ledger drops a member's confirmations when its start changes, and waits. A disk that lacks the message fetches the retained one, without any
decision of the ledger, and so also while the ledger is down. The only new rule is that such a repeated claim must survive the reduction of facts.

The ledger cannot see an application that has lost its file while its node has not. `artifacts resend` is for that.

## The status

The gateway asks the origin and all sites at once, and each leader lists its own members from sets: 0.4 ms for 633, with the encoding (`BenchmarkListMissingPeers`).
All timings are from 60 gateway processes on a shared machine, with 37,980 enrolled robots that never ran.

| `artifacts status --missing` | All sites answer | 8 sites are silent |
|---|---|---|
| The HTTP request alone, 6.2 MB | 0.17 to 0.20 s | |
| The first version | 0.86 to 0.91 s | 1.43 to 1.48 s |
| With a buffer behind the table writer, which wrote each cell separately | 0.39 to 0.55 s | 1.07 to 1.17 s |
| With 0.6 s instead of 0.75 s for a silent site | 0.41 to 0.50 s | 0.90 to 0.96 s |

The guess was that the ledgers or JSON would be the limit. Most of the time was in the command's own output. A site that needs more than 0.6 s, as over a cold
route with a long round trip, is unknown in that answer.

## Smaller decisions

- **Precedence** is the priority, and then the latest call. "The most specific selector" has no definition for labels. The latest alone would let each fleet-wide assignment override a pinned robot.
- **No `zone` in a selector.** A robot on the border of two zones would fetch a map with each crossing.
- **Versions of up to 16 KiB are in the state,** like the payloads of closures. A restarted voter pins only larger payloads until it has replayed its log.
- **The messages do not count toward `max_retained`.** Each late device gets a message of its own with the same payload, so 260 enrollments with a map of 64 MiB would have refused every publish.
- **An empty version is refused.** It is nearly always a failed export, and its name could never be corrected.
