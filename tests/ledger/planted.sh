#!/bin/bash
# Shows that the ledger's tests can fail. It plants each of tests/planted/ledger-*.patch in a scratch copy of HEAD,
# and expects a random model, or one of the tests written for what the models miss, to catch it. PATCHES names only some.
set -euo pipefail
root=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" archive HEAD | tar -x -C "$scratch"
cd "$scratch"
cmake --preset release "$@" >/dev/null

directed='SqliteStore.WhatItReportedSurvivesPowerLoss:*CannotSlip*:WokenProcess.*:*.WhatOneHomeHeldIsStillGiven*'
directed+=':Replica.AVoteDoesNotOutliveTheDiskBehindIt'
passes() { build/release/ledger_tests --gtest_fail_fast --gtest_filter="$1" >log 2>&1; }

missed=0
for bug in ${PATCHES:-"$root"/tests/planted/ledger-*.patch}; do
  patch -s -F0 -p1 <"$bug"
  cmake --build build/release --target ledger_tests -j "${JOBS:-$(nproc)}" >/dev/null
  tests=LedgerModel
  if [[ $bug == *ledger-close-* ]]; then tests=ClosingModel; fi
  # The quick tests go first: a model that finds nothing runs for many minutes.
  if passes "$directed" && passes "$tests.*" && LEDGER_SEEDS="1 2000" passes "$tests.*"; then
    echo "MISSED $(basename "$bug")"
    missed=1
  else
    echo "caught $(basename "$bug"): $(grep -m1 -oE 'LEDGER_SEEDS=.*|FAILED.*' log)"
  fi
  patch -s -p1 -R <"$bug"
done
exit "$missed"
