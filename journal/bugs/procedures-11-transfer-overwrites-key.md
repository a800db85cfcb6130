# A transfer overwrote a device's only key

A model tester of the operator's procedures deleted a robot's `credentials.pem` from the fleet directory, as the manual advises, transferred the robot, and copied its directory to it. The robot had no key afterwards.

**Cause.** The transfer wrote a `credentials.pem` without a key.

**Fix.** Without the key it writes `transfer.pem`, and no `credentials.pem`. The operator appends that file to the device's credentials. Every release uses the last block of each type, so old robots need no change.

**Cost.** A script that appended the key file after such a transfer must append `transfer.pem` instead.

**Tests.** `TestTransferWithoutTheKeyOverwritesNoKey`.
