# A publish that does not wait for a cut-off site

## Problem

Only a site's own ledger knows its positions, so the sender's leader asked it before it ordered a publish with a zone selector.
After 2.5 s without an answer the publish got a 503. An ordered client must repeat it before its next one, so one cut-off site
stopped that sender's closures in every site for the whole outage: about 12 s in `scenarios/cut-off-site.yaml`.

## Options

| Option | Result |
|---|---|
| Reject definitely, so that the client moves on | Not built. The closure never reaches the site, and a later "reopen" can overtake the client's own repetition. |
| Never wait, and resolve every site after acceptance | Not built. Each remote closure would pay a second commit, no acceptance would have counts, and a mistyped selector would get a 202. |
| Wait briefly, then resolve after acceptance | Chosen |

The wait is 150 ms and two round trips. After one timeout the leader skips the site until it answers, or a sender at 6 publishes a
second would spend most of its time in timeouts. The leader then repeats the query without a timeout, once for all waiting messages
with equal selectors, and commits the answer. A new leader finds that work in the replicated state.

| `cut-off-site.yaml`, healthy devices | Closure p99 | Longest |
|---|---|---|
| Simulator, seeds 1 to 20 | 167 to 318 ms | 406 ms |
| Real processes | 209 ms | 252 ms |

## Details that needed a decision

- **Relays and devices do not change.** A feed still has each sender's messages in order, because later messages wait in a backlog
  in the ledger. A placeholder record in the feed would have needed every relay to be upgraded first.
- **A later message without a zone selector is frozen at once,** and only its feed record waits. Calling it unresolved too would be
  less code, but its targets would get no gap notice if it expired meanwhile. It is therefore announced even then, and its history
  starts at that time. Holding back all purges behind it would have let one site exhaust the memory for all.
- **A count threshold does not complete early,** although further targets could not undo it. One rule is easier to rely on.
- **Lost history ends the resolution.** The lost entries may have frozen the message without a robot, whose cumulative receipt then
  spans it. A second freeze with that robot would turn this receipt into a false confirmation. An ordinary cold start loses nothing and continues.
- **Ordinary messages use no more memory.** Their first delivery is stored inside the immutable entry. A waiting message leaves that
  slot empty. The snapshot reader allowed one slot for each site, and so refused such a message to all sites; the property test of
  snapshots found that as soon as it drew unresolved sites.
