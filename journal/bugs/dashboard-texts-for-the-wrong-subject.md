# The dashboard showed three texts for the wrong subject

- **Found by:** a model tester of the dashboard's fixes, in Chromium on `scenarios/small.yaml`. No release has these bugs.

| Symptom | Cause | Fix |
|---|---|---|
| "It blocks z01" stayed for 37 to 212 ms on the page of the next robot (5 of 5), and for good on that of `s01/NAME` if `s00/NAME` blocked | Only a new zone state rewrote the line, and the comparison dropped the site | A change of the member clears the line, and the site must match |
| The page of an unknown artifact said "No member has this name" | Every 404 for the parameter `name` was rewritten | Only the answers for `members/` are |
| A removed scanner had the line "not declared, so a robot blocks every zone" | A member's report does not say whether its class is a robot class | The line adds that other devices block none. It is still red. |

- **Tests:** `TestBlockedZonesAreShownOnlyForTheBlockingRobot` and `TestUnknownArtifactIsNotReportedAsAnUnknownMember` fail without the fixes. The artifact's 404 was seen on a real gateway, and its page on a mock. The added words have no test.
