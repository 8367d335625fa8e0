#!/usr/bin/env bash
# Searches the ledger's model with fresh seeds, shared equally among its eight storms, and prints each failure.
#
#   bench/ledger/seeds.sh build/release/ledger_tests [COUNT [FIRST [JOBS]]]
#
# The search that takes spin too long for the tests is `tests/model/check.py epochs N=5 MOVERS=2 DEATHS=1`.
set -euo pipefail
export tests=$1 batch=25
export GLIBC_TUNABLES=glibc.malloc.tcache_count=20000:glibc.malloc.mxfast=0 # a seed otherwise spends a quarter of its time in malloc
count=${2:-100000} first=${3:-$((SRANDOM * 1000))} jobs=${4:-$(nproc)}
storms=(AndAHealedCityMakesProgress OneAfterAnother AfterAnUpgrade AndMissingSites OperatorsMeddle AndShardsHeal
  RetiredRelaysDieAtOnce WithoutADoubtIsNeverLow)

search() {
  local report
  if report=$(LEDGER_SEEDS="$2 $batch" "$tests" --gtest_filter="LedgerModel.*$1" 2>&1) &&
    [[ $report == *"PASSED  ] 1 test"* ]]; then
    echo "held: $batch seeds of $1 from $2"
  else
    echo "FAILED: $report"
    return 1
  fi
}
export -f search

for ((done = 0; done < count; done += batch)); do
  echo "${storms[done / batch % ${#storms[@]}]} $((first + done))"
done | xargs -P"$jobs" -L1 bash -c 'search "$@"' search
