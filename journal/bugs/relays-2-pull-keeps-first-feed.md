# A pull knew only the sources of its first feed

A model tester of the relays found that a patch from a healthy site stayed `pending` if a cut-off site had sent the same bytes.
A model tester of the core found that a site's only gateway never repaired a damaged payload of another site (CORE-7).

**Cause.** There is one pull for each digest, and it kept the feed of its first need.

**Fix.** A pull collects the feeds of all its needs, and takes its sources from all of them, the newest first.

**Test.** `TestEqualPayloadOfACutOffSiteDoesNotBlockAnotherSite`.
