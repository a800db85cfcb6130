# t-runbooks-2: no alert for a certificate behind a relay (open)

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** a connected robot's certificate had 10 days left, and `KernwickCertificateExpiring` stayed silent. Only the logs of the robot and its relays warned.
- **Cause:** a gateway reports the certificates of its own links. Both of this robot's links ended at relays that are no gateways, and those have no metrics.
- **Test:** `TestGatewaysKnowTheCertificateOfARobotBehindARelay` is the expected failure.

## Status

Open, and no fix was built. Each relay would have to report the earliest expiry among its peers to the leader, or serve metrics of its own.
Either is a new feature, and was left out.
