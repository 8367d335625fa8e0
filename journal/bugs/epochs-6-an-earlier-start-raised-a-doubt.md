# A disk that came back raised a false doubt

**Found by** a model that tested from outside. It is epochs-6.

**How it showed.** In a fleet of four, a relay restarted beside two others, ran on an empty disk for a time, and got its first disk back. The bill had every byte,
and exited 1.

**Cause.** That disk had the only row of its start. The machine took it for a later start, which lacked its newest stamp.

**Fix.** A home writes no such row if every majority has one of the homes that vouched for it. The first of a stamp's homes to go on without it has only other homes'
word, so it still writes one. Nothing changes unless a shard has four homes. We first thought of ordering starts by their lives, but a disk that is put back counts
those again.

**Test.** `StampsOfFourHomes.ADiskThatComesBackWithAnEarlierStartRaisesNoDoubt`.

**What is left.** A relay of 0.6.0 still writes that row.
