# A mistyped token ID was reported as revoked (user-12, J32)

A model tester changed one character of an ID. `tokens revoke` printed only "revoked", and the token still worked.

**Cause.** The command did not look at the recorded tokens.

**Fix.** It notes that no recorded token has that ID. It still revokes the ID, because a token from an offline machine has no record.

**Cost.** One more request.

**Test.** `TestRevocationOfAnUnrecordedIDHasANote`
