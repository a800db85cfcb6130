# DASHBOARD-6: two windows exhaust the connections of HTTP/1.1

- **Found by:** a model tester of the dashboard.
- **Symptom:** Two visible windows with a pending zone message both say that the gateway does not answer.
- **Cause:** Each holds three streams, and a browser opens six connections to a gateway without TLS.
- **Fix:** Over HTTP/1.1 the page closes the peer stream after its first state, and reopens it 500 ms later. The two other streams stay open, since each request for a clearance is an audit event.
- **Cost:** Two requests a second for a pending message, whose grid is up to 500 ms older.
- **Limit:** Three visible windows with a zone message still need HTTPS, which brings HTTP/2.
- **Test:** `TestTwoWindowsLeaveAConnectionForPolls` counts the streams of one window, in the page's own order of events.
