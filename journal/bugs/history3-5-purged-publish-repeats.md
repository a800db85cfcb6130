# A delayed copy of a purged publish was accepted again

A model tester of histories paused a gateway that held one copy of a publish with a `unixms` call ID. It resumed after the purge, and the robot got "open", "closed", "open".

- **Cause:** Only the table of nonces recorded the call times that it forgot, and an accepted publish is not in it.
- **Fix:** Under the revised rules, each sender keeps the highest call time for each quarter of `history`. A purge raises the sender's bound to that of the message's period, and a call that is not newer gets a 410.
  A replay with a later call time goes to the table of nonces.
- **Why not one bound for the site:** Purges are continual, so a client with a slow clock would be refused because of other clients.
- **Cost:** 24 bytes for each period of a sender. Of two clients of one sender, one whose clock is behind by more than three quarters of `history` can get the 410.
- **Test:** `TestDelayedCopyOfAPurgedPublishIsRefused`

A second model tester ran a client whose clock was 60 s ahead, with a `history` of 4 s. Its purge raised the bound to the present, so the calls in flight of a correct client got the 410.
The bound now stays half of `history` in the past (`TestPurgedCallFromTheFutureRefusesNoCurrentCall`). A client that is further ahead is not protected.
