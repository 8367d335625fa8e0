# Another fleet's list was remembered for good

**Found by** a model that tested from outside, as vault-6 and vault-7. The mends of [seal-2](seal-2-lost-list.md) and
[seal-11](seal-11-links-replaced.md) brought them.

**How it showed.** A test fleet's `credentials.csv` lay in the folder for one command. Every later `renew` failed, and a real car was said to have
other keys. A list that was lost behind a link was made again in the link's place.

**Cause.** Every line of the list went into `known-keys.csv`. A link was followed only to a file that exists.

**Fix.** A line that the folder does not know already must bear one of the fleet's signatures. Others are named and passed over. A link is followed to
a missing file too.

**What lost, and wrong guesses.** Refusing to open such a folder would keep an operator from revoking a stolen key.

**Cost.** The first command after the upgrade checks every signature in the list.

**Test.** `Procedures.AnotherFleetsListIsNotRemembered` and `Procedures.AListThatWasLostBehindALinkIsMadeAgainThere`, seen to fail without the fix.
The tester's scripts hold.
