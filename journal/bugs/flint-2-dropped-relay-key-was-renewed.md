# `renew` renewed a relay's dropped key, and the relay expired

**Found by** a model that tested from outside, as flint-2. Release 0.4.0 has it too.

**How it showed.** A rotation was never delivered, and the operator went back to the relays' city file and rotated again. The list kept the dropped key, so `renew` never reached that relay.

**Cause.** It is that of ember-5. New keys get the chain's length as their serial, and the dropped ones had a higher one. We had mended that only for `revoke`.

**Fix.** Whenever a site gets keys, the chain is first lengthened past every serial that its list and its key file have. That replaces the rotation's own step for an equal serial.
Cars and operators get new keys only after a revocation, which does the same.

**Cost.** The chain has a few empty records after such a slip.

**Test.** `Procedures.ARelaysNewKeysReplaceThoseThatWereMadeUnderACityFileThatWasThenDropped` failed before. The tester's script holds in both its forms.
