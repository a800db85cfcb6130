# The advice of a failed `sites add` deleted the site's keys

A model tester of the operator's tools stalled the quorum, and removed the node directories as the error said. The request then committed, and the site could never start.

**Cause.** The command could not be repeated with the same keys, and gave the same advice for an unknown outcome as for a rejection.

**Fix.** The command stores the first roster in `pending.SITE.bin`, and a repetition sends that roster, so two gateways cannot commit different ones. Only the rejection of a first attempt deletes the keys.

**Cost.** A repetition needs a file with the same members, zones and declarations.

**Tests.** `TestSiteAdditionWithUnknownOutcomeIsRepeatable`.
