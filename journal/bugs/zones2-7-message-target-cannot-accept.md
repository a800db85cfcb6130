# A message cleared a zone although a target could not accept it

- **Found by:** a model tester of zones.
- **Symptom:** a silent target outside the zone stopped blocking after 2 s, although its content types excluded the message. On its return it was fresh without the closure until its refusal was committed.
- **Cause:** the clearance of a message used only committed refusals. That of a zone also used the registered capabilities.
- **Fix:** a target whose registered start excludes the content type or `min_format` blocks from anywhere.
- **Cost:** none known. It blocked as soon as it had refused.
- **Test:** `TestTargetThatCannotAcceptAMessageBlocksFromOutsideTheZone`. The tester's script passes.
