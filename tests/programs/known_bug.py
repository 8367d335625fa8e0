"""Marks checks that fail today because of a bug that is still open.

docs/known-issues.md names each such test.
"""

from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def known_bug() -> Iterator[None]:
    """Passes while an assertion inside fails, and fails once they all hold, so a fix must remove the mark.

    The scene is set up outside, where a failure is still a failure.
    """
    try:
        yield
    except AssertionError as failure:
        print(f"EXPECTED FAILURE: {failure}")
    else:
        raise AssertionError("This known bug no longer shows. Remove its mark, and its known issue.")
