# t-runbooks-2: no alert for a certificate behind a relay (open)

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** a connected robot's certificate had 10 days left, and `KernwickCertificateExpiring` stayed silent. Only the logs of the robot and its relays warned.
- **Cause:** a gateway reports the certificates of its own links. Both of this robot's links ended at relays that are no gateways, and those have no metrics.
- **Test:** `TestGatewaysKnowTheCertificateOfARobotBehindARelay` is the expected failure.

## Status

Open, and no fix was tried. Fixes left to try: each relay reports the earliest expiry among its peers to the leader.
