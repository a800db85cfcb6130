# A resume overlooked a running robot whose issuer was lost (operator-04, J9)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after the restore of a backup from before the first delegation, `sites resume` named nobody, and the zone of a joined robot was clear.
- **Cause:** relays noticed a lost enrollment only in a handshake with a verified certificate.
- **Fix:** they also report the name in a leaf's certificate that they cannot verify, as with a lost issuer or after its expiry. That can only stop a resume, until the operator names the device as absent.
- **Cost:** forged certificates can add up to 4,096 such names for each relay and history.
- **No fix for J9,** in which that robot is off during the hold. No surviving disk has its enrollment and it sends nothing, so the nodes see the same events with and without it. It gets no lease when it returns.
- **Test:** `TestRunningRobotWhoseIssuerIsLostTooPreventsTheResume`.
