# Sparkles made a frozen camera live

**Found by** a model that tested from outside. It is the rest of walrus-6.

**How it showed.** A link added bright specks to a dim, frozen picture, and 30 of 240 were shown as live. On the benchmark's new cameras with sparkles, 234 of 1,768 stale pictures were, and whole faults among them.

**Cause.** Noise was taken to be everywhere. Specks spare most of a picture and stand out from it, as a road's edges do.

**Fix.** A road changes the same places in picture after picture, and sparkles do not. So a band's large changes must lie where the two pictures' own forerunners differed too, more often than chance gives, or be taller than a speck.
That must hold in half of the bands that changed, or in 17. Pictures whose cells are mostly the same now also count as one scene, since dense sparkles had passed for a test pattern.

| on 60 cameras of four clips | stale ones live under sparkles, of 1,768 | healthy ones withheld by day, of 2,172 | at night, of 1,308 | dimmed, of 1,728 |
| --- | ---: | ---: | ---: | ---: |
| before | 234 | 0 | 122 | 521 |
| every change must recur in full | 0 | 306 | 409 | 1,171 |
| a band's large ones, by three tenths | 3 | 0 | 242 | 525 |
| or be tall, and against the pictures two before | 4 | 0 | 179 | 527 |
| and beyond chance, up to a half | 1 | 0 | 192 | 587 |
| **and only if the change is under 1.3 times that from two pictures before** | 2 | 0 | 175 | 550 |
| the same with 1.1 times | 10 | 0 | 156 | 535 |
| the fifth with up to 85% | 0 | 25 | 210 | 627 |

The fourth row failed the drawn test with 40 to 300 specks, the fifth took the thin moving bar of ffmpeg's test pattern for sparkles, which `test_rtp` caught, and the last withheld a scene that is rough all over. A wiper was most of the third row's cost. The rule is off while a doubt has several pictures to run, since the forerunners may then be old ones.

**What is left.** Specks that stay for over two pictures recur as a slow road does. A longer lag would find them, but was not tried, since each picture of it costs dim roads more.

**Cost.** The table has it. A healthy camera behind such a link loses most of its dim pictures: 1,143 of 1,440, where it lost 803.

The rule made a verdict about 8% slower. A tighter loop over the tiles took that back, with the same verdicts. The finder's case now shows none of 240.

**Test.** `Evidence.SparklesOnAFrozenSceneAreNoLife` was the expected failure, and now has 36 kinds of specks. `KnownBugOfEvidence.SpecksThatStayForSeveralPicturesAreNoLife` shows what is left.
