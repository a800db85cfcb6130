# Upgrades, golden files and installation of 0.4.0

A model review. All times are from a shared machine (AMD EPYC, 32 cores) with a load average of 35 to 550.

## Upgrades

`TestUpgrade` and `TestReleasedRobotsRegainTheirLease` pass from 0.1.0, 0.2.0 and 0.3.0 at `a62873c3`. The first did not assert all that must survive:

| Must survive | `TestUpgrade` asserted | It now asserts |
|---|---|---|
| Messages and payloads | Every robot and the C leaf get each one, in order. One robot is off until the end. | The same |
| Receipts | Nothing in effect: running robots repeat theirs | The receipt of a device that never starts again. With a converter that drops every receipt, the test passed up to this check, and failed there. |
| Closures | The closure keeps its ID, and becomes clear | The same |
| Idempotency keys | The first | All |
| Rosters | One removal | Also the index, class, role and labels of every member |
| Revocations | A revoked token is refused | The same |
| The audit log | The positions of its events | Every field that the release exported |

`TestGoldenDataDirectoriesOpenWhole` had compared receipts, rosters and audit events already, in the simulator.

**The runbook,** followed once with unpacked packages of 0.3.0 and 0.4.0: three gateways, three robots with a stop guarantee, and a scanner. One robot and the scanner were off.
The closure, the settings, the receipts, a key, a pending payload of 300 kB and all 15 audit events survived, and the zone became clear again.

- Before the upgrade, `kernwick sites` said that each voter "has no log". That invites a restore of intact disks, so it now says that only the upgrade reads the log.
- The empty file `subscription.spare` of 0.3.0 stays in a data directory. Nothing reads it.

## Golden files

No archive had a ledger with histories, so nothing froze the files that 0.4.0 opens in place. The golden export lacked 107 fields, among them all of artifacts, rollouts, results and parkings.
[Storage](../../docs/internals/storage.md#golden-files) now lists each file with its test, and `tools/record-golden-files` records them.

| Option for the data directories | Verdict |
|---|---|
| Record real processes, and start them again | No: the rosters have fixed ports, and the certificates expire on the wall clock |
| Record the simulator's disks | Chosen. It has no birth times, so `provenance` has its own test. |

The files outside the data directories come from the real commands, and their tests read no clock. The files of 0.4.0 are recorded at `6453619a`.

**Do the tests notice?** Each kind of file was deleted from the archive in turn. That failed the test for 12 of 15 kinds. The other three, `owner`, `removals` and `fallbacks`, have a test of their bytes.
Twelve changes of a format were planted, such as two exchanged keys, a renamed file and another record kind. Each failed its test.

`pending.key`, `transfer.pem` and the rosters of an unfinished `sites add` have no golden file of their own. They share their encodings with files that do.
A release that changes the ledger's rules must open the archive of 0.4.0 through an export, as is done for the earlier ones.

## Installation

At `0eb62da6`, from fresh clones with the tag `v0.4.0`, on 2 cores:

| Check | Wall time | CPU time |
|---|---|---|
| `packaging/build 0.4.0` for amd64, and the quick start as written from the unpacked package | 54 s | 63 s |
| `go install` in a clone and by `@v0.4.0` from a local Git URL, and the quick start as written | 93 s | 153 s |
| `go run ./cmd/kernwick demo`, empty build cache | 74 s | 125 s |
| The README's example with 60 processes, as written | 43 s | 68 s |
| `go test ./...`, empty build cache | 235 s | 454 s |
| The same with a full cache and `-count 1` | 76 s | 143 s |

All passed. The modules were downloaded already. Both programs report `v0.4.0` from the packages, the archives and `go install`; the last needs that tag.
The packages' scripts and systemd units did not run.

### The fast tier

At `72af9b29`, `go test ./...` took 477 s with an empty cache, under a higher load. Its 710 s of CPU time included 358 s to compile, 72 s to link, 44 s for `vet` and 219 s for the tests.

| Cause | CPU time | Change |
|---|---|---|
| `lab/systemtest` built the converter before its tests were skipped | 64 s | It skips first |
| One test of `store` imported the gateway for a helper, so 38 packages were compiled twice. A test of `fleet` did the same to 3. | 46 s | The helper is in `testtier` |
| Eleven model checks and random simulations | About 40 s | Long tier, with the same seeds |

What remains is a long tail: the tests of `internal/ledger` take about 25 s, and none of them 2 s.

## Tests that depended on load

The test process and its children were stopped for 0.2 to 1.5 s, again and again.

| Test | Result | Cause | Change |
|---|---|---|---|
| `TestOutcomeOfAChangeWithoutASuccess` | 7 failures in at most 1,792 cases. None of 2,520 failed with 12 copies on one core. | The stalls used up the timeout of 3 s before a copy was sent. The client rightly answered `unavailable`. | If a gateway has got no copy, the case runs again with twice the timeout. Then none of 1,792 failed. |
| `TestKilledReceiverAndKernelDropsRaiseNoAlarm` | It hung | The emulator drops a datagram that it has held for over 1 s, and the test waited for all of them | It has a timeout. The emulator's tests on real sockets are in the long tier, where such a stall still fails them. |
| The fast tier of 59 other packages, four runs each | No failure | | |

The packages of the ledger, the relay, the link, the models and the simulator were not part of that run. Two other tests of `client/python` still need two exchanges within 3 s.

## On the release's code

At `32782d44`, on 2 cores of a shared machine, both installations, the quick start, the demo and the README's example passed. `go test ./...` took 241 s with an empty build cache, and 80 s after that.
