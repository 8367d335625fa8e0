"""The scenes, by the names that the command line gives them."""

from collections.abc import Callable
from typing import Any, NamedTuple

from ..verdict import Verdict
from . import channel, channel_rules, frozen, lags, pictures, pictures_rules, weeks, weeks_rules


class Scene(NamedTuple):
    about: str
    run: Callable[..., Any]
    judge: Callable[[Any], Verdict]


SCENES = {
    "weeks": Scene("let weeks pass, and check the bills", weeks.run, weeks_rules.judge),
    "pictures": Scene("look at the built-in encoder's pictures", pictures.run, pictures_rules.judge),
    "channel": Scene("have streams share a radio channel", channel.run, channel_rules.judge),
    "frozen": Scene("freeze an uncompressed camera", frozen.run, frozen.judge),
    "lags": Scene("try cameras whose lag is hard to see", lags.run, lags.judge),
}
