# A relay with a hung disk kept its robots

A model tester found it with a frozen file system: the 24th patch expired for the robots of that gateway.

**Cause.** The payload store refused large payloads from 96 MiB of unsynced data, but reported a failure only at 128 MiB.

**Fix.** It also fails when it refuses large payloads and a sync is 500 ms later than at 8 MiB/s. The relay then reports itself as stale, and its devices move.
The refusal alone does not suffice: one burst would make all gateways of a site stale.

**Test.** `TestStoreFailsOnceAHungDiskRefusesLargePayloads`.
