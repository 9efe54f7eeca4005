#!/usr/bin/env bash
# The main job from start to finish: a farm, campaigns on the sample controller, minimal traces.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH="$PWD/.venv/bin:$PATH"

out=out/demo
deadline_s=155
cores=$(nproc)
# A small replay mostly waits for the controller's timers, so a core can take two.
workers=$((cores >= 12 ? 24 : cores * 2))
runs_at_once=$((cores >= 12 ? 4 : 2))

pick() { python -c "import json, sys; found = json.load(sys.stdin); print($1)"; }
step() { printf '\n== %s (%d s)\n' "$1" "$SECONDS"; }
minimizations() {
  winnow status --json 2>/dev/null |
    pick "*(job['job'] for job in found['jobs'] if job['kind'] == 'minimize' and $1)"
}

rm -rf "$out" && mkdir -p "$out"
farm=$(mktemp -d)
trap 'winnow down --dir "$farm" && rm -rf "$farm"' EXIT

step "Starting five stores, three coordinators and $workers workers"
up=$(winnow up --dir "$farm" --workers "$workers" --detach --json)
WINNOW_URL=$(pick "found['url']" <<<"$up")
WINNOW_TOKEN=$(pick "found['token']" <<<"$up")
export WINNOW_URL WINNOW_TOKEN

while [ -z "$(minimizations True)" ] && ((SECONDS < deadline_s)); do
  step "Fuzzing the sample controller, with its ten bugs switched on"
  runs=$(winnow campaign targets/kestrel/buggy.toml --topology leaf-spine:8 --events 6000 \
    --count "$runs_at_once" --json 2>/dev/null | pick "*found['jobs']")
  for run in $runs; do winnow status "$run" --wait 2>/dev/null; done
done

step "Minimizing what they found"
timeout $((SECONDS < deadline_s ? deadline_s - SECONDS : 1)) winnow status --wait ||
  { echo "Time is up, so these are the best results yet."; winnow status; }

results=$(minimizations "job['result']")
for job in $results; do
  step "The result of job $job"
  winnow fetch "$job" -o "$out/$job.trace"
  winnow show "$out/$job.trace"
  winnow verify "$out/$job.trace"
done

step "Stopping the farm"
[ -n "$results" ]
