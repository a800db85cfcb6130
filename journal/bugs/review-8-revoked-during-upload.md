# A revoked token published 51 s after its revocation

A model review of the design found it with a slow upload.

- **Cause:** The token was checked only before the body.
- **Fix:** `readBody` checks it again at the end.
- **Test:** `TestTokenThatIsRevokedDuringAnUploadIsRejected`
