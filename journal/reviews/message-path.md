# Review of the message path

A model that had written none of the code followed a message from publish to clearance, and read the code against its
dependencies. Every finding below but the shared CBOR key came from reading. The system tests passed before and after.

## Wrong answers

| Finding | Fix | Test |
|---|---|---|
| A relay that had just started counted a feed that it had not heard of as complete. A wiped robot was ready after 1.26 s without another site's retained closure. | A relay is current only with every site's feed, or after 5 s without progress. A `Reset` announces the head that its sender is loading, not the part that it has. | `TestRestartedRelaysWaitForTheFeedOfASlowSite` |
| A device that found a closure corrupt attached again, but the relay kept the higher resolved serial and reported it current. | A repeated `Attach` lowers the serial. An urgent receipt can overtake that `Attach`, so the device repeats its claim for a repeated offer. | relay: `TestDeviceIsCurrentOnlyWhileItHoldsEverySafetyMessage` |
| When a relay reloaded a feed, a device that lacked an old closure became current as of the reload, and so possibly ready. | Loaded messages have no known time, and unloading the own feed resets the server's. | relay: `TestReloadedFeedDoesNotMakeALaggingDeviceCurrent` |
| A relay that dropped records as not contiguous still believed its upstream's next status. | The status counts only once the copy has reached what was dropped. | None: it needs two sources and a purge at the same moment. |
| A registration that met an overloaded ledger got no answer, so the device was not ready until it changed its relay. | It is rejected, and the device repeats it. | None |
| `Ping` and `Audit` shared a CBOR key, so both were omitted from requests, and the audit export of another site failed. | `Ping` has its own key. | ledger: `TestCBORKeysAreUnique` |

The first fix has a price: while any site is unreachable, a restarted relay reports current after 5 s instead of 1 s. It delivers meanwhile.

## Crashes and growth

| Finding | Fix |
|---|---|
| A record of another site's sender, or a tombstone with sequence 0, led to a nil dereference. A hole in the positions would hide a message. | The parser rejects them. |
| One message of 16 MiB could decode to about 8 GB of member sets. | At most 1,024 records or facts per message. |
| A leaf could make its relay store 16 million claims and 2 billion byte ranges, and propose one registration per message. | 32,768 claims plus one per sender, 2^20 ranges, and one registration at a time. |
| Only background pulls respected a slow disk. Other payloads stayed in memory without limit. | Bytes are dropped, and pulled again, from 96 MiB unsynced; from 128 MiB for payloads up to 64 KiB, and the relay then reports stale. |
| The feeds from many origins had no common bound. | See below. |

`TestMutatedMessagesOfAuthenticatedPeersCrashNothing` sends mutated and misplaced messages from a leaf, a relay and a gateway. It
found nothing further in 250 seeds. It does not mutate Raft messages or ledger requests. A leaf cannot speak for another: its index
comes from its certificate, and it can fetch only the messages that target it.

### The sum of the feeds

| Option | Verdict |
|---|---|
| Each origin gets a fixed share of a target's memory | A hard bound, but with 60 sites the usual single busy origin would get 6,500 messages. |
| A relay drops a feed that does not fit | A hard bound, but accepted `safety` messages would not be delivered. |
| The target grants capacity | A cut-off site would block every fleet-wide publish. |
| The target reports when it is full, and the report lapses | Chosen. The publish fails before it is accepted, and only for origins at or above an equal share. |

## Dependencies

| Assumption | Result |
|---|---|
| Raft's persistence order | Matches `AsyncStorageWrites`: responses wait for the sync. Votes are not stored, which is sound because no Raft ID survives a restart. Snapshots are synced, renamed, and the directory is synced. |
| AES-GCM limits | **Mismatch.** 2^28 packets per key holds for 2 KiB, but `mtu` may be 64 KiB, where RFC 9001 gives 2^23. The limit now scales. Nonces and the order of the split keys match Noise. |
| `flynn/noise` after a bad reply | **Mismatch.** It rolls back after a failed decryption, but not after a short message, so one truncated reply spoiled the attempt. The length is now checked first. |
| zstd | The output is capped at the header's size, and then hashed. |
| fsync | The logs match. **Mismatch** in the tools: a renewed certificate was renamed without a sync, and the directory entry of a private key was not synced. |

## The wait of 3 s at first boot

It stays. A first boot and the loss of all voters' disks look the same to the voters, and in the second case the fleet file's
positions are wrong. Only a witness can tell them apart. A fleet file without initial zones has no such positions and no wait.

## Design

`link/fifo` and `queue` were one type written twice, and the payload cache had a third copy. `deadcode -test` reports nothing.
Of the clone detector's 40 largest matches, the identical ones are import blocks and one passage of test code, and the rest match by shape only; none was changed.

## What remains

`release-check.md` and `assumptions.md` revisit the reload, the leaf's claim and the unsynced directories.

- While a site is cut off, only each origin's own limit bounds its feed, so the sum can exceed the target's limit after the WAN returns.
  The feeds that a gateway holds for devices of other sites are not counted.
- While a relay reloads another site's feed after a new epoch there, a device can become ready without that site's messages.
- A `Reset` is one message of at most 16 MiB, and an `Attach` one of 256 KiB. About a million tombstones from one origin, or
  about 7,000 senders on one device, would not fit. Tombstones and site names from a relay have no bound besides the message size.
- Any leaf can claim a message of an unknown epoch. The ledger takes that as a lost history, and voids the positions from before its last cold start. That fails safe.
- A handshake reply with a low-order ephemeral key still spoils that attempt. The dialer starts a new one.
- Node directories that `init` and `enroll` write are not synced. Only the authority's key and a key from `keygen` are.

# Second review: delivery scheduling and the lab's link model

Another model that had written none of the code read the changes since 1fc132d to `relay`, `link`, `uplink`, `engine`, `inbox`,
the ledger's receipts and the lab's emulator and application. The findings come from reading; only the last was reproduced.

| Question | Result |
|---|---|
| Can a receipt or a clearance be false? | No path found. The inbox's cache serves only confirmed entries, and a claim still needs a durable record. |
| Can a deferred poll make a device look current? | No. The age is computed when the poll arrives and subtracted from the time at which it was sent, however late the answer is. |
| Can an offer be held for ever? | No path found. A held session is in `Server.delayed`, its time does not increase while it waits with offers, and a burst wakes both classes. |
| Can the emulator deliver early? | No. A train crosses the real socket early, but its leaf holds each datagram until the exact time in the trailer. |

| Finding | Consequence |
|---|---|
| The relay deferred the Status for every poll whose packet elicited no acknowledgement, not only for one that came with a receipt. | The C example got it with the answer to its next PING, up to 250 ms later, and overstated its staleness. Fixed: only a poll that comes with stream data is deferred. |
| The lab's application commits every 3 to 6 s instead of every second, and batches its writes. | The workload has fewer syncs, so figures from before and after differ by more than the product. docs/internals/lab-cluster.md was outdated. |
| A burst that `Produce` delays is scheduled after the engine has computed its deadline. | It can wait for the next event, at most one tick of 50 or 100 ms. Not changed. |
| Withheld messages do not expire before their feed is loaded again, and a load forgets them even if it does not reach them yet. | A device can stay stale beyond retention, or count as current without another site's message while the relay catches up. Not changed. |
| `bench/` did not build: `lab/scenario` had begun to import `ledger`, and `bench/go.sum` lacked its modules. | Fixed. |

## Changed tests

| Test | Verdict |
|---|---|
| `TestClosuresOvertakeBulkData`, unused share 0.45 to 0.55 | Looser, for a deliberate trade-off whose floor is 0.5. The p99 limits are unchanged, and `TestTransferUsesTheRateWithoutDuplicates` covers a link without closures. |
| `TestClaimAndEntryWaitForSync` | As strict for P1. It no longer shows that a closure is synced at once, which is now the relay's decision. `TestRequiredClosureDoesNotDelayItsSyncForLaterOffers` covers that, and fails when the rule is removed. |
| `TestFlippedBitIsRefetched`, `TestOldRunsAreDroppedOnlyAfterTheyWereSent` | As strict. |
| Correction C1 of the promise check | Right. |
| Correction C2 | Acceptable. A wiped device that never recovers escapes the `normal` probe, but not the rule that nothing stays pending. |

## Design

- No product package imports `lab`, and the imports follow the layers of docs/internals/architecture.md.
- `deadcode -test` reports nothing. Without tests it reports only test support and two methods of the public API.
- The clone detector's identical matches are import blocks and one passage of test code. A search by function name found what it
  missed: `bench` had its own readers of a process's CPU clock and of the machine's CPU time. The second still summed user and system ticks,
  which undercounts short wake-ups, so brokers and Kernwick were measured differently. Both now come from `procfs`.
- `fleet` and `lab/cluster` each have a `runInParallel` of 12 lines, with and without errors. They stay.
- About 90 private functions of one verb now have a noun, and the emulator's "courier" and "shipment" have technical names. Those that
  remain are conventional on their receiver (`validate`, `clone`, `push`, `close`, `advance`) or are fixture steps.

# Third review: quiet datagrams, overtaken packets and safety summaries

| Finding | Evidence | Consequence |
|---|---|---|
| Linux gives DSCP 3 the priority `TC_PRIO_BULK`, which is the lowest band of `pfifo_fast`. | Behind a 10 Mbit/s `tbf`, a burst of 8 arrived as 0, 7, 1, ..., 6. Loopback has no queue, so the lab could not show it. | Fixed with DSCP 7, which arrived in order. |
| A leaf's only link, once busy, took the whole buffer with its window and overdraft. No standby could connect until the transfer ended. | The first table below | Fixed: that link leaves room for a second. |
| Overtaken packets fill the window at 10% loss. The stalled primary then counts as idle, and its window is halved. | The second table | Documented, not fixed. |
| The promise check read only the first of a device's two sockets. | `read_socket_queue` | Fixed. |
| A summary expires only through its origin. | Reading | A wiped device stays unready while that site is lost. Documented. |

Both tables are simulations of 3 gateways and 12 robots, seeds 1 to 4, with 20 closures and 22 updates per second and a patch every 10 s.
In the first, patches have 4 MiB and a gateway pauses for 4 s every 10 s. In the second, they have 1 MiB, no gateway fails, and the loss is 10%.

| Failover during a patch | Closure p99 | Longest healthy delay |
|---|---|---|
| Before overtaken packets counted | 0.63 to 0.80 s | 1.2 to 1.5 s |
| They count | 0.73 to 1.57 s | 1.7 to 2.8 s |
| Wrong guess: the successor's advance does not wait for the overdraft | 0.66 to 1.46 s | 1.4 to 2.5 s |
| **Room for a standby** | 0.73 to 0.89 s | 1.5 to 1.7 s |
| Two of five gateways pause together, before overtaken packets counted | 0.75 to 1.11 s | 1.8 to 3.2 s |
| The same, now | 1.11 to 1.48 s | 2.1 to 3.2 s |

| 10% loss | Closure p99 | Longest healthy delay | Longest patch |
|---|---|---|---|
| Before overtaken packets counted | 0.18 to 0.20 s | 1.3 to 1.4 s | 2.9 to 4.1 s |
| **They count** | 0.50 to 0.75 s | 2.5 to 4.0 s | 10 to 16 s |
| Bulk data leaves twice the charge above an eighth of the window | 0.47 to 0.54 s | 3.1 to 5.2 s | 31 to 35 s |
| It leaves that charge once, up to a quarter of the window | 0.53 to 0.60 s | 3.2 to 3.9 s | 19 to 22 s |
| A primary stays busy for 1.5 s instead of 0.5 s | 0.23 to 0.65 s | 1.9 to 4.4 s | 5.9 to 8.5 s |
| That, with twice the charge | 0.26 to 0.45 s | 1.7 to 3.0 s | 12 to 16 s |
| That, with the charge once | 0.25 to 0.70 s | 1.8 to 4.2 s | 8.6 to 11 s |

A longer busy time helps most, but it also prolongs the time in which a failover finds the buffer taken, at any loss. That cost was not measured.

## Checked without a finding

- A recycled message leaves the inbox once, is recycled after its last byte, and shares only immutable strings with the application.
- A deferred acknowledgement changes no receipt. An expiry withdraws an offer only after a committed expiry or purge.
- The main socket binds without `SO_REUSEPORT`, so a second node still gets `EADDRINUSE`. A process of the same user that sets the option can bind the port; it can also read the node's key.
- The receive arena always has 64 KiB free, so `UDP_GRO` truncates nothing. The socket tests also pass on 32-bit x86.
- Two sites of real processes were upgraded one gateway at a time from the previous release, with old and new robots, and one gateway was
  downgraded again. Every publish completed, also an old robot's backlog from new relays.

## Changed tests

| Test | Verdict |
|---|---|
| `TestLeafMovesTheRateAtOnceAndTheWindowOnConfirmation` | Looser: the successor of a busy primary waits up to 1 s for its advance. P3 needs that, and it adds about 0.1 s to closure p99 above. |
| `TestLimitsHoldUnderFaults`, `TestGapNoticeMayStartEarlyOnlyAfterAPurge`, the rule `wrong_gap` | Stricter. |
| The checker takes the latest instead of the last replayed time at which a message settled | A gap notice can be due slightly later. That is the field's definition. |
| `audit_retention: 3m` in `soak.yaml` | Looser, but right for a test of leaks, since the log grows for 180 days by design. The soak no longer shows that growth. |
| The emulator holds a quiet datagram until the next plain one | It spares the leaf only the wake-ups that the product's second socket avoids. But a burst then takes one `recvmsg`, and on a radio one for each datagram. |

# Fourth review: failover changes, frozen formats and the docs

## Second readings

These come from reading; none was reproduced.

| Change | Verdict |
|---|---|
| dc7f47a: a message is catch-up traffic after 5 s instead of 2 s | Accepted. It changes only a class, and no receipt or limit. A device that was away for less than 5 s now gets its `safety` backlog without the delay-based window; that cost was not measured. |
| 2e68dbf: an append with the same start is not repeated within 100 ms | Accepted. Raft tolerates a lost message. The worst case is the first append after a successful probe, which the next heartbeat repairs. |
| 31ff6e9: a leaf reclaims a silent primary's window after 1.4 s | Right for data in the network, with two omissions; see below. |
| 6de7c40: the ping to the leader also waits while there is none | No promise is affected, since an ended stream gives no answer. It had no test. The first ping of a new route gets no allowance for distance, so the first stream to a site 300 ms or more away may get a needless 503. 5380113 added the tests and the allowance. |
| `synchronousKill` in the quick-start test | As strict. The assertions, the 3 s wait and the page's commands are unchanged. It only waits until the pause has begun, and under `bash -e` a failed `kill` still fails the script. |

**The argument for 31ff6e9.** The leaf last heard the primary at T, so it has acknowledged only packets sent before T, and the primary may fill its window only
until T + 0.4 s. Those packets are gone at T + 1.4 s. An overdraft consists of packets from before T. A later acknowledgement carries the unconfirmed lower
grant, and a closed link acknowledges nothing. The argument omits:

- Stream bytes that the leaf holds behind a hole. They count against the window, and stayed in memory until the link was discarded at 3 s. The limits monitor cannot see them. Fixed: the reclaim closes such a link.
- Packets without data, which may use the old window until the sender confirms. They are a few dozen of about 64 bytes, and the handshake reserve covers them.

## Formats that were not frozen

| Format | Now frozen by |
|---|---|
| `safety-ID.log` | The archive `data-v2`. Its relays start without the other site, and a wiped robot must stay unready while one with its disk becomes ready. The record's bytes are also in a test that `-update` does not rewrite. |
| CBOR of calls, replies and audit exchanges; the commands of a forced recovery and of lost history, which no archive has | `internal/ledger/testdata/cbor-schema.txt`: every key, array layout and named value |
| Messages between voters, and the entry of a forced recovery | Bytes in `consensus` and `ledger` |
| The tunnel envelope, seven message types that share a layout, the audit log's truncation marker | One test each |

All 10 planted changes were detected. Each changed the writer and the reader alike: the log's name, the order of the feed key, of the watermark and of a
serial and its set, an added field, an omitted type byte, the key of `LostEpoch`, the error codes, the kind of a forced change, and two status flags. The archive
alone missed the watermark, which only orders summaries; the byte test detects it.

## The docs, as a new user

Every command of the README, the quick start, and the pages on the command line, operations, audit, MQTT, devices, storage and the lab ran in a clean clone, as did the four examples.
`lab sim --random` ran 20 seeds instead of 1,000, and `Interfaces` one iteration. Not run: `dpkg` and `systemctl`, the large scenarios, the other benchmarks, and a real forced recovery, which `e2e` covers.

| Finding | Consequence |
|---|---|
| The demo reported its paused robot as `blocked` behind the previous closure. The operations guide answers that cause with an expiry. | Fixed: it waits for all targets before the pause, and long enough for `unreachable`. |
| The dashboard's `-screenshots` needs an existing directory. | Documented. |
| No page said that a sender is never forgotten, so generated names fill a site for good. | Documented. |
| The security page excuses a revoked token only in a site that is cut off. **A gateway that started on an empty disk accepted one** in 3 of 12 restarts, twice for a publish. | Fixed: a starting gateway holds requests until it has its leader's rosters, for at most 5 s. |

Two caveats describe a loss under default settings, and remain. A new voter does not copy the audit log, so replacing all voters in turn leaves the earlier events
unreadable through the API; an export reports the gap. And a site has no position `ttl` until its feed sets one, so a dead feed is not noticed.

`deadcode -test` reports nothing. Of the clone detector's 25 largest matches, the identical ones are import blocks and one passage of test code.

## The changes after 9afd4ea

| Change | Verdict |
|---|---|
| 6e6f112: dials wait for credit; `normal` data shares the link with promoted data | No promise is broken. A closure behind its sender's patch can take 1.5 times as long. |
| fe7b2f5: committed messages are fetched last after a wipe | **A regression, reproduced.** A restart forgot the rest, so a zone with a `normal` closure stayed blocked until its expiry. No claim spans a gap, and no `safety` message is skipped. |
| e728b87: that refetch is stored | Fixes it. |
| 5f2f202, ff7c5e4, 36ff44e, 1aea1e0, 26471c6 | Accepted. They change the order of transfers, and the choice of a gateway, relay or leader. Every copy of a hedged change has one call ID. |
| 5380113: a congested leader hands over | Accepted. The early campaign is safe because no read uses a lease. Three publishes of 16 MiB on 100 Mbit/s caused no handover. A saturated processor looks like congestion too, which was not measured. |
| a7a38a7: summaries precede a status | Accepted. Its test fails in only 2 of 84 phases without the change. |
| c7e370e: requests wait for the rosters | Accepted, and confirmed by the promise check. |
| 23961df: polls are answered during a first copy | Accepted. Such an answer has no age for the peer, so it makes nobody current. |

| Changed test | Verdict |
|---|---|
| The soak's trend, first with the median over faults of the longest closure | Rejected: it missed a slowdown of one kind of failover, and a longer one with the same peak. |
| The same with the mean of the disturbed closures and the p99 of the others; 200 samples per window | As strict. The overall p99 is still printed. |
| `TestBusyPrimaryLeavesRoomForAStandby`, 50% to 45% below 64 KiB | Looser, for a deliberate trade-off. A new test requires the successor's share. |
| `TestClientImportsOnlyTheStandardLibrary` | It now allows exactly one internal package. |
| `TestUnknownResolvedMessageIsNotDeclaredExpired`, the test of the penalized voter | As strict, and stricter. |
