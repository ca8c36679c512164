#!/bin/bash
# Breaks each protocol rule in turn, and requires that a scenario test or a seed fails.
# Usage: check_mutations.sh BUILD_DIRECTORY [MUTATION...]
set -uo pipefail

build_directory=${1:?usage: check_mutations.sh BUILD_DIRECTORY [MUTATION...]}
shift
simulator=$build_directory/bin/tandemkv-simulator
scenarios=$build_directory/test_bin/simulator_test
seed_count=${SEED_COUNT:-3000}

run_scenarios() {
  # The largest scenario reaches no rule that the others miss.
  timeout 120 "$scenarios" --gtest_fail_fast --gtest_filter='*Scenario*:-*DropsBacklog*' 2>&1
}

run_seeds() {
  "$simulator" --seed 1 --seed-count "$seed_count" --jobs "${JOBS:-$(nproc)}" "$@" 2>&1
}

if ! output=$(run_scenarios) || ! output=$(run_seeds); then
  printf '%s\nThe check fails without any mutation.\n' "$output"
  exit 1
fi

mutations=("$@")
if ((${#mutations[@]} == 0)); then
  mapfile -t mutations < <("$simulator" --list-mutations)
fi
missed_count=0
for mutation in "${mutations[@]}"; do
  "$simulator" --mutation "$mutation" --list-mutations > /dev/null || exit 2
  if ! output=$(TANDEMKV_MUTATION=$mutation run_scenarios); then
    verdict="caught by $(sed -n 's/^\[ RUN *\] //p' <<< "$output" | tail -n 1)"
  elif ! output=$(run_seeds --mutation "$mutation"); then
    verdict="caught by $(grep -m 1 '^seed .* FAILED' <<< "$output" | cut -c 1-100)"
  else
    verdict="NOT CAUGHT by the scenarios or $seed_count seeds"
    missed_count=$((missed_count + 1))
  fi
  printf '%-36s %s\n' "$mutation" "$verdict"
done
echo "$((${#mutations[@]} - missed_count)) of ${#mutations[@]} mutations were caught"
((missed_count == 0))
