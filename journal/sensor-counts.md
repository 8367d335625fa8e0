# When a sensor's count is new

**The problem.** A count wraps, so each is both ahead of the newest and behind it. The old rule took it as ahead if 240 counts a second could explain that, and otherwise remembered how far behind
it was. It [showed old buffers](bugs/inputs-6-old-counts-after-a-stall.md) after a stall of a second. It also ended healthy video after [one jump](bugs/inputs-10-rising-count-called-frozen.md)
or [one early timestamp](bugs/inputs-15-early-timestamp.md).

The first three options lost on paper, and were not built.

| option | why it lost or won |
| --- | --- |
| Use the config's `fps` in place of 240 | A stall of 8.3 s makes 7 back just as likely as 249 forward. A sensor may also count faster than its pictures come. |
| Take the nearer way round, with no clock | A loop of 240 pictures steps 17 ahead in 8 bits, and would be live on every pass. |
| Believe any jump once the next count follows it | That loop's next count does follow it. |
| **The nearer way, at the measured pace, with a jump believed only to where no count has been** | It won. A replay can hold only counts that have been given, or that lie behind the first. |

Each of the two property tests draws 3,000 sensors of 8 to 32 bits. The old rule failed both.

**A wrong guess.** I kept 240 a second as a ceiling on the measured pace. The property test failed at its 21st sensor, and passed once the ceiling held only until the pace has been measured.

A tester from outside then found two more: [a loop that began before the first count](bugs/prism-1-loop-from-before-the-first-count.md), and [a pace that never faded](bugs/prism-5-standby-spoilt-the-pace.md).

**What no rule can tell.** After a stall, an old count that is over half the range behind is just where a sensor that counted on would be. With 8 bits that takes a buffer of over 128 pictures.
