# A closed node could leave its directory locked

- **Found by:** a model developer, when two tests that open a node again failed once with "another node is using it".
- **Cause:** a child process has the parent's descriptors between `fork` and `exec`, and an `flock` lasts until the last of them is closed. That was inferred; the failed runs were not traced.
- **Fix:** the locks of a data directory and of a fleet directory are released before their descriptor is closed.
- **Test:** `TestCloseReleasesTheLockAlthoughItsDescriptorIsDuplicated`.
