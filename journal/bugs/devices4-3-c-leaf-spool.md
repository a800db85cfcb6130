# A partial payload kept the C leaf's disk full

- **Found by:** a model tester of the devices.
- **Symptom:** After a patch that exceeded the free space, every start failed, also once the patch had expired.
- **Cause:** The file of a slot was deleted only when that slot was used again.
- **Fix:** Freeing a slot deletes its file, and each Attach frees the unused ones.
- **Cost:** One `unlink` for each entry. Until such a patch expires, the leaf still exits whenever it fills the disk, as it does on any disk error.
- **Test:** `DeletesAbandonedPayloads` in `examples/c-leaf`
