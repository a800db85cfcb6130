# confirm-1: confirming a downgraded robot admitted a refused copy without an ID

- **Found by:** a model review of [batch18-1's fix](batch18-1-copy-keeps-binding.md), of which it was a regression. It was shown in a unit test only.
- **Symptom:** a bound robot was downgraded, and a copy without an ID was refused at another address. After `members confirm --incarnation` for the robot, that copy registered.
- **Cause:** the confirmation binds the key to `none`, and every start without an ID matched that, from any address.
- **Fix:** such a start needs the previous IP address under that binding too. Only `members confirm --machine none` admits another address.
- **Cost:** that robot needs this command after a change of its IP address.
- **Test:** `TestConfirmationOfAStartWithoutAnIDAdmitsNoCopyWithoutAnID`.

## Status

Fixed. Fixes left to try: none known.
