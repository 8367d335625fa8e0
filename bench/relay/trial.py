#!/usr/bin/python3
"""A trial: the peak and ten times its cars side by side, with and without huge pages, and their profiles."""
import collections, os, re, subprocess as sp, tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
top = Path(tempfile.mkdtemp())
build = Path("build/release").resolve()
(top / "relay_load").symlink_to(build / "relay_load")
(top / "sidelink").write_text(f'#!/bin/sh\nGLIBC_TUNABLES=glibc.malloc.hugetlb=1 exec {build}/sidelink "$@"\n')
(top / "sidelink").chmod(0o755)
def run(cores, name, cars, *more):
    out = sp.run(["taskset", "-c", cores, "bench/relay/capacity.py", "--only", "cars", "--cores", "3", "--set", "workers=1",
                  "--seconds", "5", "--repeats", "1", "--cars", str(cars), *more], capture_output=True, text=True)
    c = [x.strip() for x in out.stdout.strip().split("\n")[-1].split("|")][1:]
    if len(c) < 18:
        return name, 0, f"{name} failed {out.stderr[-200:]}"
    return name, int(c[4]), " ".join([name, c[1], "well", c[2].split()[0], "rep", c[4], c[5], "p99", c[7], "rounds", c[8], re.sub(r"(\w)\w+ |,", r"\1", c[11]), "MB", c[12], "bad", c[13], c[14], "lag", c[17].split(",")[0]])
huge = ["--sidelink", str(top / "sidelink")]
with ThreadPoolExecutor() as pool:
    jobs = [pool.submit(lambda: [run("0-10", "ten", 180000, "--profile", str(top / "ten"))]),
            pool.submit(lambda: [run("11-21", "huge", 180000, *huge)]),
            pool.submit(lambda: [run("22-31", "p", 19000), run("22-31", "peak", 21000, "--profile", str(top / "peak")), run("22-31", "huge", 21000, *huge), run("22-31", "p", 19000), run("22-31", "p", 24000)])]
    rows = [row for job in jobs for row in job.result()]
rate = {name: repairs for name, repairs, _ in rows}
def profile(name):
    text = sp.run(["perf", "script", "-i", top / name, "--comms", "worker", "-G", "-F", "ip,sym"], capture_output=True, text=True).stdout
    ns = collections.Counter()
    for line in filter(str.strip, text.splitlines()):
        ip, _, sym = line.strip().partition(" ")
        sym = "::".join(re.sub(r"<.*|\(.*", "", sym).split("::")[-2:])[-24:]
        for key in sym, "KERNEL" if ip.startswith("ffff") else "USER":
            ns[key] += 1e9 / 997 / 5 / max(rate[name], 1)
    return ns
peak, ten = profile("peak"), profile("ten")
keys = sorted(ten, key=lambda k: peak[k] - ten[k])[:20]
keys += [k for k, _ in peak.most_common(10) if k not in keys]
print("ns a repair, peak>ten:", "; ".join(f"{k} {peak[k]:.0f}>{ten[k]:.0f}" for k in keys)[:1050])
print("\n".join(line for _, _, line in rows))
