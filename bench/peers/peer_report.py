"""The peer comparison's rows as a Markdown table and as a plot."""

from pathlib import Path
from typing import Any

import matplotlib  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

Row = dict[str, Any]

CAPS = (4, 8, 12, 20)
CAP_DEFAULT = 8
# For each mode, the links that requests and repairs may take.
MODES = {"direct": "direct | cellular", "cellular": "cellular | cellular", "resend": "direct | direct"}


def name_of(row: Row) -> str:
    return f"{row['system']} (`{row['engine']}`)" if "engine" in row else str(row["system"])


def table(rows: list[Row]) -> str:
    lines = [
        "| scenario | requests | repairs | system | missed | without repair | ratio | cellular | late "
        "| spurious | extra airtime |",
        "| --- | --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |",
    ]
    scenarios = [row["scenario"] for row in rows]
    rows = [row for row in rows if row["cap"] == CAP_DEFAULT]
    modes = list(MODES)
    rows.sort(key=lambda row: (scenarios.index(row["scenario"]), modes.index(row["mode"]), row["missed"]))
    for row in rows:
        airtime = f"{row['extra_airtime']:.1%}" if row["mode"] == "resend" else ""
        ratio = f"{row['missed'] / row['missed_unrepaired']:.2f}" if row["missed_unrepaired"] else "-"
        lines.append(
            f"| `{row['scenario']}` | {MODES[row['mode']]} | {name_of(row)} "
            f"| {row['missed']:.2%} | {row['missed_unrepaired']:.2%} | {ratio} "
            f"| {row['cellular']:.1%} | {row['late']:.1%} | {row['spurious']:.1%} | {airtime} |")
    return "\n".join(lines) + "\n"


def plot(rows: list[Row], file: Path) -> None:
    """Missed frames against the cap, for rows of one scenario."""
    rows = sorted((row for row in rows if row["mode"] == "direct"), key=lambda row: int(row["cap"]))
    figure = Figure(figsize=(6.4, 3.8), layout="constrained")
    axes = figure.subplots()
    axes.axhline(100 * rows[0]["missed_unrepaired"], color="grey", linestyle="--", label="no repair")
    for system in sorted({row["system"] for row in rows}):
        points = [(row["cap"], 100 * row["missed"]) for row in rows if row["system"] == system]
        axes.plot(*zip(*points), marker="o", label=system)
    axes.set(xticks=CAPS, xlabel="cellular cap, % of stream bytes", ylabel="missed frames, %", ylim=(0, None))
    axes.set_title(rows[0]["scenario"])
    axes.grid(alpha=0.3)
    axes.legend(loc="lower left", ncols=4)
    # The same rows give the same file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "sidelink"}):
        figure.savefig(file, metadata={"Date": None})
