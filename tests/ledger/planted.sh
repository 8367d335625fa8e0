#!/bin/bash
# Shows that the ledger's tests can fail. It plants each of tests/planted/ledger-*.patch in a scratch copy of HEAD,
# and expects the random model, or for the store the power loss test, to catch it.
set -euo pipefail
root=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" archive HEAD | tar -x -C "$scratch"
cd "$scratch"
cmake --preset release "$@" >/dev/null

missed=0
for bug in "$root"/tests/planted/ledger-*.patch; do
  patch -s -p1 <"$bug"
  cmake --build build/release --target ledger_tests -j "${JOBS:-$(nproc)}" >/dev/null
  tests=LedgerModel
  if [[ $bug == *ledger-close-* ]]; then tests=ClosingModel; fi
  if LEDGER_SEEDS="1 2000" build/release/ledger_tests --gtest_fail_fast \
    --gtest_filter="SqliteStore.WhatItReportedSurvivesPowerLoss:*CannotSlip*:WokenProcess.*:$tests.*" >log 2>&1; then
    echo "MISSED $(basename "$bug")"
    missed=1
  else
    echo "caught $(basename "$bug"): $(grep -m1 -oE 'LEDGER_SEEDS=.*|FAILED.*' log)"
  fi
  patch -s -p1 -R <"$bug"
done
exit "$missed"
