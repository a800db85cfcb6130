# batch14-1: a probe that failed with a timeout counted as a working disk

- **Found by:** a model tester of [the fix for failed reads](record5-1-read-error-loses-payload.md).
- **Symptom:** a device's reads and writes failed with `ETIMEDOUT` for 13 s. Its 20 intact messages became gaps.
- **Cause:** only `EIO` and `EBADMSG` failed the probe, although every error of a read started the timeout.
- **Fix:** every error fails it, except a refusal to write. A full or read-only disk with a dead sector must still start.
- **Cost:** none measured.
- **Test:** `TestProbeFailsWithEveryErrorExceptARefusalToWrite`.

## Status

Fixed. Two further leads, a probe that the page cache answers and one that a full disk passes, are [fixed where there is direct I/O](record5-1-read-error-loses-payload.md#four-further-holes).
