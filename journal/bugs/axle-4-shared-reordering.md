# Reordering that all viewers shared was taken for loss

**Found by** a model that tested from outside, as axle-4. Release 0.4.0 has it too.

**How it showed.** One packet in fifty was held up by up to 2 ms before it was broadcast, so three viewers saw the same order. With 1% loss, needless repairs spent the cap, and two thirds of the damaged frames were missed.

**Cause.** A viewer tells a doubt almost at once, and the sender buys what all its viewers doubt. That is cheap only if each link reorders on its own, which the model assumed and never checked. The lab's links do, so it could not show this.

**Fix.** A viewer notices when it gets a repair for a packet that it had only doubted, and that then came. It counts those beyond twice what chance would give, and forgives one. Their share of its vain doubts is the
least chance that it then assumes of the others missing a late packet too. So it holds its doubts until such packets have come. It forgets over about a minute, and nothing changes on the wire.

These are the tester's cases on the real programs, for 25 s each.

| reordering | needless repairs | damaged frames rescued |
| --- | --- | --- |
| shared, 0 to 2 ms, before | 379 of 487 | 104 of 334 |
| the same, after | 0 of 353 | 329 of 349 |
| shared, 1 to 4 ms, after | 2 of 355 | 325 of 329 |
| each link's own, after | 0 of 346 | 327 of 339 |

**Cost.** Each stream buys a few needless repairs before it has learnt, and now and then one more. It then asks no later than a lone viewer would. In 30 s of `street.toml` 5.78% of frames are missed
with and without the fix, and 4.13% in `reorder.toml`. A viewer of 0.4.0 still doubts early, but one upgraded viewer is enough, since all must agree.

**Test.** `Quiet.ReorderingThatAllReceiversShareIsSoonNotRepaired` had 391 needless repairs and 32 missed frames without the fix.
