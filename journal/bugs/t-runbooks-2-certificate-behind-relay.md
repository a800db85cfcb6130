# t-runbooks-2: no alert for a certificate behind a relay (open)

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** a connected robot's certificate had 10 days left, and `KernwickCertificateExpiring` stayed silent. Only the logs of the robot and its relays warned.
- **Cause:** a gateway reports the certificates of its own links. Both of this robot's links ended at relays that are no gateways, and those have no metrics.
- **Test:** `TestGatewaysKnowTheCertificateOfARobotBehindARelay` is the expected failure.

## Status

Open only for a site without an issuer. With one, every relay reports its peers' certificates to the ledger, and gateways export the earliest expiry as `earliest_member`, which the alert covers.
Reporting without an issuer would add commits to the start of every fleet, and was not tried.
