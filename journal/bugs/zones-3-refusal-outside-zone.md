# ZONES-3: a zone was clear although a robot could not get the closure

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a close returned 200 while a robot without `zone_state`, outside the zone, did not accept the content type of the payload. A restart of that robot made the zone clear again.
- **Cause:** only a committed refusal of the latest message counted. Robots outside the zone get the message later, and each start replaces it.
- **Fix:** clearance compares the content type with the registered capabilities, and a refusal counts until the robot confirms that payload.
- **Not covered:** a decoder's rejection cannot be predicted, so the zone can be clear before the first such refusal of a robot outside it arrives. That is [K3](k3-robot-outside-zone.md).
- **Test:** `TestRobotThatDoesNotAcceptThePayloadBlocksBeforeItsRefusal`, `TestRefusalOfAPayloadCountsUntilTheRobotConfirmsIt`.
