# Where the time goes, at full size

**The question.** The whole city last ran with 0.4.0, on relays that had no workers and with no shared channel. With real cars' cores, the packaged relay and
the checker together at 40,000 cars: which frames are missed and why, how busy is each part, and what is the emulator's share of it? One machine of 32 cores
carries about a tenth of those cars punctually, so only separate machines can answer.
