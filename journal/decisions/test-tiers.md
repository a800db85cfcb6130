# Test tiers, and tests that depended on load

**Problem.** `go test ./...` took an estimated 35 to 50 minutes on 2 cores, and `.ci/run` 27 minutes on 32. One test that failed by chance made CI refuse a whole submission.

## The tiers

| Option | Verdict |
|---|---|
| `go test -short` in the README | No: the command that people type by habit stays slow, and the race detector's run needs `-short` for a tier between the two |
| A build tag | No: `go vet`, the linter and editors would miss the tagged files, and most packages mix both kinds of test |
| The variable `KERNWICK_TEST_LONG`, or any `-run` pattern | Chosen. The helpers that start a fleet skip, so a new test lands in the right tier. A test that is asked for by name never passes by being skipped. |

The fast tier starts no fleet in real time. At `f9778e5c`, on three pairs of cores of an otherwise idle AMD EPYC, it took 329 to 330 s with an empty build cache and 139 to 144 s with a full one.
The ledger's tests of overload, watches and imports then moved to the long tier too. They had taken about 80 s of one core on a shared machine.

## CI

The exclusive lock made three packages wait for all simulations, and the phases ran one after another. Now the simulations, the linter and the cross builds run in the idle
scheduling class beside the fleets, which mostly wait. The build cache is filled first. Only `tools/bug-check` and the smoke test of `bench/` get the machine alone.
That [still starved the fleets](../bugs/ci-oversubscription.md), which then got a phase of their own.

## Finding the tests that depend on load

| Method | Found |
|---|---|
| 20 copies of the client's tests on one core | `TestCopiesOfAMutationShareACallIDThatARetryDoesNot` failed 187 of 2,000 runs. Two addresses have four routes, so a slow answer rightly causes a third copy. In virtual time, about 300 starved runs of the converted tests had no failure. |
| Pausing the test process for 0.3 to 0.9 s every few seconds: 13 packages, 1 to 100 runs each | A fault of the product: an audit export cannot be resumed, but used the connection that is closed after 650 ms of silence. It now uses the other transport and its own timeout of 1 min. |
| 1 to 6 copies of the API, command, root and device tests on one core each | Nothing |
| The fleets of `.ci/run` at idle priority, beside a load average of 160 | An empty selection was accepted, because the other site missed its 150 ms. `sites upgrade` was refused, because a voter missed its 2 s. |
| A build in which no other site answers within those 150 ms | Three more tests of the first kind |

**What remains.** The long tier's fleets run in real time, so a stall of several seconds still fails them with a 503. In virtual time they would need in-memory UDP and TCP below the daemon, the
API and the client, and a virtual `CLOCK_BOOTTIME`. The three scripts of `tools/bug-check`, the smoke test of `bench/`, and the failover and overload tests of `e2e` compare durations.
Outside CI, the property tests draw new cases in each run.

## Changed checks

| Check | Change | Why it is as strict |
|---|---|---|
| The client's tests that use `startGateways` | Virtual time and the default failover delay, instead of 20 ms or 1 min | The assertions are the same. The test of call IDs now requires exactly 2, 3 and 4 copies, and none after the answer. |
| The API's lossy client | Its failover delay of 1 min is gone. The proxy loses each later copy of a lost call, except its cancellation. | That delay weakened no assertion, but did not work: after one slow answer a client hedges at 25 ms, whatever its delay. |
| `TestBacklogTakesACongestedRadioFromPatches` | The mean of 16 seeds must be at most 2.5 s and each at most 3.5 s, instead of one seed at most 2.5 s | 40 seeds take 1.66 to 2.73 s, with a mean of 2.27 s, and 6 exceeded the limit. A slowdown of 0.4 s passed one seed in four, and almost never passes the mean. |
| `restartWithoutWAN` | It waits for a leader instead of 300 ms | The original fault, a wipe during the outage, is now `TestRecoveryWithoutTheWANMakesNoWipedRobotReadyWithoutARemoteSafetyMessage`. `listDurableMessages` omits a recovery's marker. |
| Four tests of the API and the commands that expect an empty selection to be rejected | The selector names its site | `TestSelectionThatIsEmptyInEverySiteIsRejected` has the case of several sites, in the simulator |
| `TestUpgrade` | It repeats `sites upgrade` at most twice in all, only after the refusal for a voter that does not answer | An operator does the same. A rare needless refusal now passes. |
| The scripts of K8, K15, K21, K22 and K25 | They are system tests, each with its control run | One attempt instead of four. K25 reads the gateways' rosters instead of sending a request, whose refusal the API's tests cover. |
