# CI started more fleets than its processors could run

**Found by** CI, which refused `6c470a40`. Under the race detector, a publish of `TestPayloadLimitIsExactWithAndWithoutContentLength` got
"503 ... did not answer within 6s", and the test took 50 s instead of 4. In one earlier run, six tests of that package could not start their sites.

**Cause.** `.ci/run` left the parallelism of `go test` at one for each core, and that default multiplies: two jobs of 32 packages, each with up to 32 tests.
Beside them, four earlier releases were compiled and every test binary was linked, all at normal priority.
Under the race detector, one fleet of the API's tests takes 3.5 CPU-seconds in 3.8 s, so that package's 32 fleets need the whole machine.

| The API's tests with `-race -short`, on 3 cores | Failed tests | CPU, s |
|---|---|---|
| `-parallel 32` | 64 | 452 |
| `-parallel 3` | 0 | 339 |

**Fix.** The fleets in real time have their own phase. On 32 cores, each job runs at most 4 packages with 4 tests, and 4 compilers.
The simulations and linters that use every core follow that phase, instead of running beside it in the idle scheduling class.
No test's limit, workload or seed changed.

**Rejected.**
- Repeating a request after a 503 in the tests would hide a ledger that stalls by itself.
- Longer timeouts under the race detector would test other constants than users get.

**Test.** None but `.ci/run` itself and the table above.
