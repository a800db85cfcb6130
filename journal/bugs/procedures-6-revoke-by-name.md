# `tokens revoke` reported success for a name

A model tester of the operator's procedures revoked a token by its name, and by its ID in lower case or truncated. The command succeeded, and the token still worked.

**Cause.** Gateways keep no list of tokens, so any text counted as an ID.

**Fix.** The command accepts only the two forms of an ID. So does the HTTP route, which a second model tester found to accept any text still.

**Cost.** None.

A mistyped ID of the right form [now gets a note](trust-mistyped-token-id.md).

**Tests.** `TestRevokeRejectsTextThatIsNoTokenID`, `TestRevocationRejectsTextThatIsNoTokenID`.
