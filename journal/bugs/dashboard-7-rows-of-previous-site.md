# DASHBOARD-7: one site's messages stood under another's heading

- **Found by:** a model tester of the dashboard.
- **Symptom:** A site without a quorum showed the rows of the previous site.
- **Cause:** The list changed only with an answer.
- **Fix:** A new query empties it.
- **Test:** `TestSilentSiteShowsNoMessagesOfAnother`.
