# A linked `stamps-seen` was replaced by a plain file

**Found by** a model that tested from outside. It is specs-2.

**How it showed.** The file went back with the relays' disk, and a sure bill fell from 336,745 bytes to 112,276.

**Cause.** The new file was renamed over the link.

**Fix.** The file behind the link is read, locked and replaced. A link that leads to no file, as to a disk that is not mounted, makes bills unsure.

**Test.** `Stamps.ALinkedFileStaysBehindItsLinkAndIsMissedIfItIsGone`.
