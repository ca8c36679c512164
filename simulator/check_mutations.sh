#!/bin/bash
# Breaks each protocol rule in turn, and requires that a scenario test or a seed fails.
# A timeout or a SIGKILL proves nothing about the mutation, so neither counts as a failure.
# Usage: check_mutations.sh BUILD_DIRECTORY [MUTATION...]
set -uo pipefail

build_directory=${1:?usage: check_mutations.sh BUILD_DIRECTORY [MUTATION...]}
shift
simulator=$build_directory/bin/tandemkv-simulator
scenarios=$build_directory/test_bin/simulator_test
# Lines of MUTATION SCENARIO. That scenario runs first, which only saves time.
hints_path=$(dirname "$0")/mutations/hints.txt
seed_count=${SEED_COUNT:-10000}
job_count=${JOBS:-$(nproc)}
timeout_seconds=${TIMEOUT_SECONDS:-300}

run_scenarios() { timeout "$timeout_seconds" "$scenarios" --gtest_fail_fast --gtest_filter="$1" 2>&1; }
# 1 is a failed expectation, 134 a violated invariant (SIGABRT), and 139 a SIGSEGV.
is_failure_status() { [[ $1 =~ ^(1|134|139)$ ]]; }

if ! output=$(run_scenarios '*Scenario*'); then
  printf '%s\nThe scenarios fail without any mutation.\n' "$(grep -B 8 FAILED <<<"$output")"
  exit 1
fi

# The slowest scenarios take most of the time and catch few mutations, so they run last.
slow_scenarios=$(sed -n 's/^\[ *OK \] \(.*\) (\([0-9]*\) ms)$/\2 \1/p' <<<"$output" |
  sort --numeric-sort | tail -n 40 | cut -d ' ' -f 2 | paste -s -d :)

mutations=("$@")
if ((${#mutations[@]} == 0)); then
  mapfile -t mutations < <("$simulator" --list-mutations)
fi
for mutation in "${mutations[@]}"; do
  "$simulator" --mutation "$mutation" --list-mutations > /dev/null || exit 2
done

# Prints the mutation, and the first scenario that fails with it, if any.
find_failing_scenario() {
  local filter output status scenario
  export TANDEMKV_MUTATION=$1
  for filter in "$(sed -n "s/^$1 //p" "$hints_path")" "*Scenario*-$slow_scenarios" "$slow_scenarios"; do
    output=$(run_scenarios "$filter") && continue
    status=$?
    scenario=$(sed -n '/^\[  FAILED/q; s/^\[ RUN *\] //p' <<<"$output" | tail -n 1)
    is_failure_status $status && echo "$1 $scenario" && return
    echo "$1: NO RESULT from $scenario, which ended with status $status" >&2
  done
  echo "$1"
}
export -f run_scenarios is_failure_status find_failing_scenario
export scenarios slow_scenarios hints_path timeout_seconds
# shellcheck disable=SC2016
mapfile -t results < <(printf '%s\n' "${mutations[@]}" |
  xargs --max-args=1 --max-procs="$job_count" bash -c 'find_failing_scenario "$1"' - | sort)

missed_count=$((${#mutations[@]} - ${#results[@]}))
for result in "${results[@]}"; do
  read -r mutation evidence <<<"$result"
  if [[ -z $evidence ]] && ! output=$("$simulator" --mutation "$mutation" \
    --seed-count "$seed_count" --jobs "$job_count" 2>&1); then
    # The failure counts only if the same seed passes without the mutation.
    read -r _ seed _ reason < <(grep '^seed .* FAILED' <<<"$output" | grep -vE 'not finish|: Killed') &&
      "$simulator" --seed "$seed" >/dev/null && evidence="seed $seed: ${reason:0:60}"
  fi
  if [[ -z $evidence ]]; then
    evidence="NOT CAUGHT by the scenarios or by $seed_count seeds"
    missed_count=$((missed_count + 1))
  fi
  printf '%-36s %s\n' "$mutation" "$evidence"
done
echo "$((${#mutations[@]} - missed_count)) of ${#mutations[@]} mutations were caught"
((missed_count == 0))
