"""A folder for one run's records, which outlives the run only if that fails."""

import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def run_folder(parent: Path | None = None) -> Iterator[str]:
    """Removed at the end, unless an exception ends it: a run on real processes cannot be repeated exactly."""
    folder = tempfile.mkdtemp(prefix="sidelink-bench-", dir=parent)
    try:
        yield folder
    except (Exception, SystemExit):
        print(f"The records of the run that failed are in {folder}", file=sys.stderr)
        raise
    except KeyboardInterrupt:
        shutil.rmtree(folder)
        raise
    shutil.rmtree(folder)
