#!/usr/bin/env bash
# Takes the speed figures in one go, each job on its own cores, in about two minutes: bench/speed.sh SEED.
# It measures the checkout that it is started in, so an older commit can be timed with this same file. A job that
# the checkout cannot do says so, and the others go on. Needs root, 32 idle cores, and `make benchmarks`.
set -uo pipefail
seed=$1
export SIDELINK=$PWD/build/release/sidelink
out=$(mktemp -d -p "$PWD/build")
trap 'if grep -qs "^exit " "$out"/*.log; then echo "The records are in $out"; else rm -rf "$out"; fi' EXIT

# job NAME CORES COMMAND...: with a loopback of its own, so that no job takes a port that another has picked.
job() {
  timeout 300 taskset --cpu-list "$2" \
    unshare --net sh -c 'ip link set lo up && exec "$@"' - "${@:3}" > "$out/$1.log" 2>&1 ||
    echo "exit $?" >> "$out/$1.log"
}

# simulate NAME CORES THREADS SCENARIO: its time, and what a relay sent and received on the backhaul.
simulate() {
  local TIMEFORMAT='%1R s, cpu %1U+%1S' took
  took=$({ time job "$1" "$2" "$SIDELINK" sim "$4" --threads "$3" --seed "$seed" --out "$out/$1"; } 2>&1)
  {
    grep '^exit' "$out/$1.log"
    grep -so '"all_backhaul_bytes": [0-9]*' "$out/$1/summary.json"
    echo "$took"
  } | paste --serial --delimiters=' ' > "$out/$1.line"
  mv "$out/$1.line" "$out/$1.log"
}

for sites in 60 600; do
  printf 'duration_s = 6\n[city]\nsites = %d\n[[convoys]]\ncount = %d\n' $sites $sites > "$out/$sites.toml"
done

job relay 0-7 bench/relay/capacity.py --only cars --cores 2 --cars 10000 --repeats 3 &
job ledger 8-13 build/release/ledger_bench "$out/ledger" --closed-days 1 --homes 3 --first-core 11 --seconds 5 &
job camera-1 14-15 bench/cameras/latency.py NV12 YUYV MJPEG &
job camera-2 16-18 bench/cameras/latency.py H.264-baseline H.264 H.265 &
(simulate sites-60 19 1 "$out/60.toml" && simulate street 19 1 scenarios/street.toml) &
simulate sites-600 20-25 6 "$out/600.toml" &
job car 26-28 bench/car/real.sh 1 &
job rtp 29-31 bench/media/rtp_latency.py --seconds 50 &
wait

for log in "$out"/*.log; do
  echo "$(basename "$log" .log):"
  grep -vE '^$|^--- |\[info\]|^\| (---|cars|repairs) |^minute|^p50|load average' "$log" | tr -s ' '
done
