# tcalls-04: an oversized release blocked its holder behind a proxy

- **Found by:** a model tester, with both clients behind nginx with its default header buffers.
- **Symptom:** after a release with a closure ID of 9,000 bytes, that client could not close the zone for that holder again.
- **Cause:** nginx refused the release and its cancellation with 414, which leaves the outcome unknown. The clients bounded only the reason and the payload.
- **Fix:** they also reject a closure ID or a content type above 2 KiB, without sending it.
- **Tests:** `TestZoneChangeThatAProxyMightRefuseForItsSizeIsNotSent`, and `client/python/testdata/fleet.py`.
