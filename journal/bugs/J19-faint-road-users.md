# A faint road user can fade from a small frame

**Found by** our own [measurements of small frames](../graded-pictures.md), as J19. It is open.

**How it shows.** The promise is for road users that are 40 grey levels from their surroundings. At 20 levels, about 3 to 5 sightings of a motorcycle in 100 keep under half their contrast in a noisy scene.

**Cause.** The band's coarsest step is 114, which rounds so small and faint a thing away.

**What we tried.** A finer step, on 400 frames of the drawn road with the noise of rain, each asked to have four packets.

| coarsest step | motorcycles that faded, of 978 | bytes a frame |
| ---: | ---: | ---: |
| 114 | 28 | 3,970 |
| 84 | 23 | 4,290 |
| 57 | 1 | 6,730 |
| 41 | 0 | 16,040 |

On a clean highway, 1 of 735 faded at 114, and a step of 57 cost only 2% more.

**Why it stays.** A step of 57 mends it, but makes a noisy scene's small frames 70% larger, since the noise is then coded too. Small frames exist to get through a burst of loss, and a shared channel counts four packets
for each stream, which hard scenes [already overrun](pictures-9-J39-left-open.md). So that would break promises that are made, to keep one that is not. And at any step, something fainter still fades.

**Test.** `KnownBug.FaintRoadUsersFadeFromSmallFrames`.
