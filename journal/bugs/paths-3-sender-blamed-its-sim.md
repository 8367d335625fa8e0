# A sender blamed its SIM when it had asked no relay

**Found by** a model that tested from outside. It is paths-3.

**How it showed.** With only a viewer that had `repair = false`, its path was `searching`.

**Cause.** That of paths-1: its sessions lapsed unused.

**Fix.** It now keeps asking. It also follows up an attach that no viewer needs any more, since that session would lapse within 2 s.

**Test.** `News.ASenderWhoseViewersHaveNoCellularDoesNotBlameItsOwn`.

**Cost.** That of paths-1.
