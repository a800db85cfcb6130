# A device build with only the device

## Problem

`engine.New` chose the role at run time, `daemon` had the gateway's `Call`, and `config` named `ledger.Limits`. Go runs the
initializers of every imported package, so each robot linked Raft, protobuf, CBOR and klog. The only packaged program also had the lab.

| Stripped, linux/amd64, Go 1.26 | MB |
|---|---|
| `examples/robot` before | 10.45 |
| `examples/robot` without the relay role and the selector parser | 5.21 |
| `kernwick` | 19.28 |
| `kernwick-device` | 9.68 |

The two removals were not measured separately. `kernwick-device` adds `net/http` for the Unix socket, cobra and the MQTT client to the leaf.

## Options

Only the last one was built.

| Option | Judgment |
|---|---|
| A build tag | Every embedder would have to know it, and tests and linters would see one variant. |
| A blank import that registers the role | The smallest change for a program, but global state, and any dependency could turn it on. |
| Separate engines for leaves and relays | Health, zones and the ownership of the data directory would exist twice. |
| The engine keeps the leaf, and takes the relay role as a value | Chosen. Four files moved to `relayrole` and two to `relaydaemon`. |

A program that embeds a relay must now pass `relay.WithRole()`. Without it `Open` fails before it touches the data directory,
and names the option. Running such a node as a leaf would have left its devices dialing a relay that does not exist.

`device_build_test.go` has the forbidden imports and the size limit. Its first run found an import of the HTTP API that was left in the shared commands.

## Staying below 5.5 MB

Zone deltas and exact cursors took `examples/robot` to 5,509,282 bytes. The file grows in pages of 4 KiB.

| Change | Bytes |
|---|---|
| No stable sort, and no `Regexp.ReplaceAllString` | 5,501,090 |
| And `Roster.MarshalCBOR` in place of `MarshalBinary`, which the hash functions keep reachable | 5,492,898 |
| Not built: loading rosters only with the relay role | 4 KiB less, and only without `Roster.UnmarshalBinary` |

What remains is mostly libraries: YAML with `regexp`, zstd, JSON, and the NIST curves and BLAKE2 that the Noise library registers. The next device feature needs one of them replaced, or a higher limit.

## The limit rose to 5.75 MB

Results, deltas of payloads, offer batches, parity, flight limits, own positions and the renewal of certificates took `examples/robot` from 5,492,898 to 5,697,698 bytes. They added no library. **That misses the target of 5.5 MB, and the test's limit was raised.**

| Option, none of them taken | Saves | Why not |
|---|---|---|
| A parser of our own for the zone state, in place of the JSON decoder | 70 KB, measured | Not enough, and it reads what decides a robot's motion |
| Our own Noise handshake, without that library's BLAKE2 | About 110 KB, estimated from symbols | Cryptography should come from a library |
| And X25519 from outside the standard library, whose package keeps the NIST curves | About 200 KB more | The same |
| No YAML, which also keeps `regexp` and the Unicode tables | About 500 KB | Released programs pass the path of `node.yaml` |

## Staying below 5.75 MB

The patch budget and the cursor fixes of 0.5.0 took it to 5,767,330 bytes. A leaf now links neither the gateway's runtime tuning with `runtime/metrics` (5,750,946),
nor the shedding of leaves (5,746,850), nor the grants of the patch budget.

## Runtime tuning for embedders

`WithRuntimeTuning` is what the commands use: one processor, and writes that bypass the scheduler. A leaf read and committed 400
messages of 1 KiB at up to 25/s from one gateway on loopback, on a busy 32-core machine. The runs alternated, and include the start.

| CPU time per message, µs | 1 | 2 | 3 |
|---|---|---|---|
| Default | 1,000 | 1,005 | 891 |
| `WithRuntimeTuning` | 451 | 404 | 418 |

It is off by default: a library must not take the processors of a control program, or let a slow disk stall the goroutine that stops the motors.

## A refusal that arrives after a later receipt

`TestConfirmedBroadcastOnTheSmallScenario` once failed on a busy machine with "is pending, expected refused version". It publishes a message
that every robot refuses, then a safety message of the same sender, and read the first one's peers as soon as the second was complete.

The test was wrong. `wait` returns when a message has failed, which is at the first refusal. The other refusals are ordinary receipts,
which the leader batches for up to 40 ms, and the receipts of a safety message do not wait for them. P1 holds, because the device has
resolved the earlier message before it confirms the later one.

The first attempt to reproduce this in the simulator, with 10 ms links and syncs, showed it in 0 of 150 tries. It appeared in 2 of 150 with
other traffic, and in 3 of 150 with 1 ms links and syncs. Each refusal followed within 2 s. `TestRefusalFollowsTheSafetyReceiptThatOvertookIt` keeps the last setup.
Ordering the two in the ledger would make a clearance wait for ordinary receipts, and for the retransmission of a lost one.
The test now waits until the robot is not pending, and then requires `refused version` as before.
