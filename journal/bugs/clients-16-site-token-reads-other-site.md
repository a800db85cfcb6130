# A site's token read members of other sites

A model tester of the clients found it in peer lists, in `GET /v1/messages?peer=` and in `/v1/rosters`.

- **Cause:** These routes checked only the sender's site.
- **Fix:** Peer lists, peer streams, message lists and audit exports omit the members of other sites. Counts still cover all targets.
  `/v1/rosters` is a 403, because a roster with members left out would be taken for the true one of its version.
- **Cost:** The commands that write a node's directory need a token without a site limit. They need the fleet authority anyway, which can sign one.
- **Test:** `TestSiteTokenSeesNoTargetOfAnotherSite`
