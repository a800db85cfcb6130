# Two restored voters beside a lagging one lost a closure unnoticed

A model tester of the operator's tools restored two of three voters. The third had been down since before the close, and had the best log.

**Cause.** Only the files of the voter that began the epoch counted as [a copy](k6-restored-voters.md).

**Fix.** A voter with copied files says so before each consensus message. The coordinator of a cold start declares a loss if most files were copies or empty.

**Cost.** With two of three disks empty, every zone closes even if the third was current. **Test.** `TestColdStartBesideAnUntrustedMajorityCountsAsLostHistory`.
