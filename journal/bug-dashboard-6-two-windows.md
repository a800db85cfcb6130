# DASHBOARD-6: two windows exhaust the connections of HTTP/1.1

- **Found by:** a model tester of the dashboard.
- **Symptom:** Two visible windows with a pending zone message both say that the gateway does not answer.
- **Cause:** Each holds three streams, and a browser opens six connections to a gateway without TLS.
- **Fix:** None was tried. Reopening the streams instead of holding them would add an audit event for each request.
- **Test:** `TestTwoWindowsLeaveAConnectionForPolls` (an expected failure) counts the streams of one window.
