# The Go client lost its streams to a distant gateway

A model tester of the clients suspected it from the code. A test with a virtual clock confirmed it.

- **Cause:** A ping had to be answered within the failover delay, whatever the round trip.
- **Fix:** The timeout of each connection adds twice the duration of its dial.
- **Test:** `TestStreamSurvivesARoundTripAboveTheFailoverDelay`
