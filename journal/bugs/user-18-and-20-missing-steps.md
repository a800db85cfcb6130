# A page and an error omitted the next step (user-18, user-20)

A model tester found both while it followed the manual.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| user-18 | After a rotation, a gateway that started from its old node directory was rejected | The steps for a lost disk lacked `members renew` | They have it | None: only the text changed |
| user-20 | `zones list` with a `zone` token got a bare 403 | Without a site, the command lists the sites, which needs `read` | The error says to name the site | `TestZoneCommandsAndTheirExitCodes` |
