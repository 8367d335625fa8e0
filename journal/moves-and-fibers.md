# One mover at a time, bills that wait for it, and fibers

## The question for separate machines

Three runs of the whole fleet healed a metro in 30, 59 and 103 s, and bills failed meanwhile. The model shows one cause, and has no costs of CPU or of copying.
Does every shard now move once when 27 relays are under their full load, is that within 60 s, and does every bill come meanwhile? One machine of 32 cores cannot carry that load.
The smallest cluster that can is that of [the earlier runs](whole-fleet.md), for one short run with only the lost metro and one relay's absence.
