# Where the time goes, at 0.8.0

**The question.** [The second run of the city](where-the-time-goes-again.md) came before day files, paced repairs, the refusal of late repairs and the relay's lobby. It broke two promises:
a close kept bills unsure for minutes, and the fifth broke 858 times. Both have been mended on one machine, which carries a tenth of the cars and has no host that stalls it. Do they hold at 40,000 cars on separate machines,
and which frames does the release miss there? The machines and the seed are those of the second run, so that the two can be compared.
