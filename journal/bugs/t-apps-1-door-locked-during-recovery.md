# t-apps-1: the example door stayed locked during a recovery

- **Found by:** a model tester of clients and connectors. The fourth fix of [ZONES-8](zones-8-lost-declaration.md) caused it on the socket, and the third for a wiped Go robot.
- **Symptom:** while `recovery` closed any zone of the site, the example robot had the closure and stood still, but blocked its zone as `not_applied`.
- **Cause:** the example robots acknowledged only a current state, and none is current then. The node accepts the acknowledgement of any state that it has reported.
- **Fix:** both robots and `ExampleNode_Zones` acknowledge every state that has an ID, after the command to the motors. Without `current`, that command is a stop.
- **Cost:** a program that copied the former examples needs the same change, which is an upgrade step. Until then it blocks, and clears nothing.
- **Test:** `TestRobots/GoAcknowledgesAStateDuringARecovery` and its Python twin time out without the fix. The tester's script passes.
- **Also reported:** an interrupt of `receive --count` between its last file and that file's commit said that too few files were written. The exit code 1 is right, and the text now names the commit.
- **Status:** fixed.
