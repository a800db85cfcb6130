# An enrollment on a full disk could not be repeated

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The member was enrolled, the repetition was refused, and the advice to remove the directory deleted its only key.
- **Cause:** The first file that is written, `credentials.pem`, also marks a complete node.
- **Fix:** A failed write deletes the credentials that it created, in `sites add` too. A repetition replaces credentials beside a pending key, unless they hold another key.
- **Cost:** None.
- **Tests:** `TestEnrollmentCanBeRepeatedAfterAFailedWrite`
