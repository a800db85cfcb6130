# On a slow uplink, parallel attempts made every upload time out

A model tester of the clients found it with 4 MB over 2 Mbit/s.

- **Cause:** The client started a copy at each gateway although the first made progress, and the copies shared the link.
- **Fix:** The failover delay and the retry timeout count from the last progress. On Linux, `TCP_NOTSENT_LOWAT` keeps the send buffer from hiding it. A Publisher has at most 1 MiB in flight.
- **Cost:** One upload stays on a gateway that takes it slowly; the next starts at another. A Publisher sends messages above 512 KiB one at a time.
- **Still open:** On other systems, or behind a proxy with a large buffer on the near side of the link, progress is hidden and copies can still start.
  Bursts of bodies that fit the buffers have [a separate fix](devices4-7-burst-on-slow-uplink.md).
- **Tests:** `TestUploadIsCopiedOnlyOnceItHasStalled`, `TestPublisherBoundsItsBytesInFlight`, and the expected failure `TestUploadBehindALargeBufferIsNotCopiedToEveryGateway`
