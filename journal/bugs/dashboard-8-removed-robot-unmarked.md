# DASHBOARD-8: a site with a removed robot looked healthy

- **Found by:** a model tester of the dashboard.
- **Symptom:** A removed robot blocked the zones of a site whose tile was plain.
- **Cause:** `GET /v1/sites` did not count such robots, and the page ignored `duplicate_identities`.
- **Fix:** `removed_robots` counts them, and both mark the site.
- **Test:** `TestRemovedRobotAndDuplicateMarkTheirSite`.
