# Later certificates ignored `certificate_lifetime`

A model tester of the operator's procedures set 90 days in both fleet files. The added site's certificates lasted 10 years.

**Cause.** Only `init` read the key.

**Fix.** `init` and `sites add` store it in the classes files, and it is the default of `--lifetime` for each site.

**Cost.** An existing fleet must add the key to `classes.yaml`. Without that file, `sites add` applies its file's value and cannot store it.

**Tests.** `TestLaterCertificatesHaveTheLifetimeOfTheFleetFile`.
