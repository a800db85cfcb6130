# K39: closures are slow under an overload of `normal` publishes (open without spare CPU)

- **Found by:** one run of 2,000 publishes a second to 125 devices, with the whole lab on 3 cores. Closure p99 was 1.6 s.
- **Attempt:** the [fix of K18](k18-collapse-under-overload.md), which did not improve that case.
- **Measured again:** closure p99 is 73 ms in one simulation, which has no CPU limit, so closures do not wait in the protocol. It was 596 and 650 ms on 24 cores that other jobs saturated.
  The runs fail all the same, because the checker also limits the delay of the overload's own publishes.
- **Without a limit of CPU time,** the original scenario, cut to 25 s, has a closure p99 of 67 ms and a longest closure of 89 ms in one simulation at `6ac1ff5`.
- **Expected failure:** `TestClosuresStayTimelyWhenAnOverloadOfNormalPublishesBegins` gives the gateways a [simulated processor](full-machine.md#a-simulated-processor). With seeds 1 to 8, the longest closure takes
  121 to 140 ms alone, and 1.3 to 1.7 s beside 2,000 `normal` publishes a second. `TestOverloadedSiteRefusesWorkAndRecovers` covers an overloaded gateway on real processes.
