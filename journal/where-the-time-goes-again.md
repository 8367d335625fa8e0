# Where the time goes, after the new designs

**The question.** [The first table](where-the-time-goes.md) is of 0.7.0's cars and relays, on machines that were too small for the emulator. Since then the channel, the codec,
the relay and the ledger have all been redesigned. At 40,000 cars, with an emulator that keeps time: which frames are missed now, what does each relay do, and does the fifth promise hold?
One machine carries a tenth of those cars, and the first run showed that the cars need about 90 machines of 8 cores.
