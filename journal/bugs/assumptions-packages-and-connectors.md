# Packages and connectors assumed too much of their dependencies (assumptions-07, 08, 10 to 12, 14)

A model review found these. It showed 07, 08 and 14, and read the others.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 07 | The Python client dialed port 10 for `https://[2001:db8::10]` | Without a port, `http.client` parses one from the host | The client passes the scheme's port | `TestInterleavingsThatNeedMocks` |
| 08 | The installation failed if the group `kernwick` existed without the user | `useradd --user-group` | Each is created separately | `TestInstallationCreatesTheUserWhetherOrNotItsGroupExists` |
| 10 | A package lowered a larger `net.core.rmem_max` of the machine | The last file of `sysctl.d` wins | The package's file sorts first. A smaller limit of the machine now wins too, and the node logs a warning. | `TestUnpackedRelease` |
| 12 | Alerts with `for: 30s` fired after 60 to 120 s | Prometheus evaluates once a minute by default | The group has `interval: 15s` | `TestAlertsAreEvaluatedAsOftenAsInTheirTests` |
| 14 | A refusal by Mosquitto had no reason | paho has no text for that code | The cause has the code | `TestEntryThatCannotBeTakenBlocksOnlyItsSenderAndShowsTheCause` |

**Open.** assumptions-11: with an issuer's lifetime below 60 days, `KernwickCertificateExpiring` fires before a renewal is due. The rule has a fixed 30 days, and no metric has the lifetime.
No fix was tried. `TestShortIssuerLifetimeRaisesNoAlert` is the expected failure.
