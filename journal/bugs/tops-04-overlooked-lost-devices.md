# A resume overlooked lost robots

- **Found by:** a model tester (tops-04, tops-05).
- **How it showed:** `sites resume` succeeded beside a running robot whose enrollment was lost, if that robot relays, or if 256 other lost devices sorted before it.
- **Cause:** Only the role of a leaf counted as a device, and the hold dropped names beyond 256.
- **Fix:** Every role but a gateway's counts, and the hold takes as many names as a roster has members. A relay's bound on devices with a lost issuer had the same defect, and rises from 16 to 4,096. Forged certificates can therefore add that many names to a hold.
- **Test:** `TestLostDeviceMayRelay`, `TestManyAbsentDevicesHideNoLostRobot`
