# A car never started again once the site in its config was retired

**Found by** a model that tested from outside, as office-7.

**How it showed.** The car took the new city file and drove on. At its next start it exited with code 2, and so had no direct video either.

**Cause.** The start refused a `site` that the city lacks, though it is only the car's first guess.

**Fix.** A car that has a data folder logs that, and chooses another site.

**What lost, and wrong guesses.** Never refusing would let a typing mistake pass at installation, when somebody is there to mend it.

**Cost.** A wrong `site` that is typed into a car which has run before is only logged.

**Test.** `test_a_car_starts_though_the_site_in_its_config_has_been_retired` in `test_reloads`, which fails with the program of 0.4.0.
