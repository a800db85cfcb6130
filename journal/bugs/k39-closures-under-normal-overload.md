# K39: closures are slow under an overload of `normal` publishes (open without spare CPU)

- **Found by:** one run of 2,000 publishes a second to 125 devices, with the whole lab on 3 cores. Closure p99 was 1.6 s.
- **Attempt:** the [fix of K18](k18-collapse-under-overload.md), which did not improve that case.
- **Measured again:** closure p99 is 73 ms in one simulation, which has no CPU limit, so closures do not wait in the protocol. It was 596 and 650 ms on 24 cores that other jobs saturated.
  The runs fail all the same, because the checker also limits the delay of the overload's own publishes.
- **No test of its own,** since the result depends on the machine. `TestOverloadedSiteRefusesWorkAndRecovers` covers an overloaded gateway.
- **No expected failure:** the original scenario, cut to 25 s, has a closure p99 of 67 ms and a longest closure of 89 ms in one simulation at `6ac1ff5`. The simulator cannot limit a node's CPU, which the symptom needs.
