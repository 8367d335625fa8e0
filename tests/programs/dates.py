"""Wrong wall clocks for real processes."""

from fleet import SIDELINK

DAY_S = 86400


def shifted(seconds: float) -> list[str]:
    """A command prefix that runs a program with its wall clock that far ahead."""
    return [
        "env",
        f"LD_PRELOAD={SIDELINK.with_name('wrong_date.so')}",
        f"WRONG_DATE=0 9999999999 {round(seconds)}",
        "ASAN_OPTIONS=verify_asan_link_order=0",
    ]
