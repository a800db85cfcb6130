# A slow reader of a sender stream never caught up

- **Found by:** a model tester of the devices and clients.
- **Symptom:** With one old pending message, 50,000 retained ones and a reader of 1,000 statuses a second, `WatchSender` began at sequence 1 again and again.
- **Cause:** The ledger does not pace a watch by its HTTP reader. When the gateway's queue overflowed, the stream ended, and the client resumed at the pending message.
- **Fix:** The gateway issues the watch again itself, and omits the statuses that it has written, unless the epoch has changed or the watch has rewound.
- **Cost:** One map entry for each pending message of a stream. The ledger still repeats its pages after an overflow.
- **Test:** `TestSlowReaderOfASenderStreamGetsEachStatusOnceInAnEpoch`
