# A join token with line breaks was reported as an outage (reports-76)

A model tester pasted a token that was wrapped at 76 columns. `join` retried until its timeout.

**Cause.** Base64 decoding skips line breaks, so the token passed the local check. The HTTP client then refused the header, which counted as a missing answer.

**Fix.** `join` deletes all white space from the token.

**Test.** `TestJoinTokenMayHaveLineBreaks`
