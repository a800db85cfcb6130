# A parked, duplicated or held robot stayed ready, without a problem (zones-05, J93)

- **Found by:** a model tester of zones.
- **Symptom:** 12 s after its parking, a robot had `ready: true` and no `problem`.
- **Cause:** readiness meant one lease since the registration.
- **Fix:** once its permit has ended, a node reports a `problem` with the possible causes. It is not ready while its relay's last answer has no lease.
- **Cost:** a member that is no robot is also not ready during a hold. A gateway stays ready.
- **Test:** `TestRobotThatIsDeniedALeaseIsNotReadyAndReportsAProblem`.
