# The report had two figures for what the direct link alone missed

**Found by** a model that tried the demo and the report in a browser, as demo-4.

**How it showed.** With `--repair off`, 45.17% of frames were missed and none was saved, yet "the direct link alone lost 44.82%".

**Cause.** The second figure counted only frames that were not whole by their deadline. It left out those that were whole and still could not be
shown, as when they came at the last moment or lacked a reference.

**Fix.** `ceiling.direct_only_missed_share` is now the frames missed, rescued and resent together, and the tile names the resent ones.

**Cost.** The figure is a little higher than in earlier reports of the same run.

**Test.** `test_report.py`: `test_with_no_repairs_the_direct_link_alone_missed_what_was_missed`.
