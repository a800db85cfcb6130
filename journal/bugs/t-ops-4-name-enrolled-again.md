# T-OPS-4: an upgrade step removed the successor of a removed robot

- **Found by:** a model tester of upgrades.
- **Symptom:** under the first release, a robot was removed and its name enrolled again. `members remove NAME --off-site` for each removed robot, as the changelog said, removed the working one for good.
- **Cause:** a name means its latest member. The earlier one blocks no zone, but was listed without `off_site`, like a robot that needs the step.
- **Fix:** it is listed with `off_site`, and the step names only robots without that. The list is a read, so no entry applies differently.
- **Limit:** the command still removes a working robot if it is given that name, which is its purpose.
- **Test:** `TestRemovedRobotWhoseNameTheFirstReleaseEnrolledAgainIsListedAsOffSite`.
- **Status:** fixed.
