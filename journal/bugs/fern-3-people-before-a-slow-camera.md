# Before a slow camera, people who cross are still taken for print

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as fern-3. It is open, and release 0.4.0 does not have it.

**How it shows.** In [reed-1](reed-1-people-taken-for-print.md)'s narrowest scene, 0 to 11 of 210 frames were shown at 15 pictures a second. At 20 a second nearly all were. Wider openings lost at most 6%.

**Cause.** People then cross a cell in about one picture, so they change it in one step, as print does.

**Tried.** Nothing new. reed-1's entry has the attempts to measure travel along a row, and a lower limit for a gradual change would widen [fern-1](fern-1-blended-print.md).

**Test.** `KnownBug.PeopleWhoCrossANarrowOpeningBeforeASlowCameraAreTakenForPrint` is an expected failure.
