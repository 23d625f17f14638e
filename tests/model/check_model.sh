#!/bin/bash
# Usage: check_model.sh MODEL holds|fails [-DMACRO[=VALUE]...]
# Searches every state of MODEL.pml. Succeeds if the result is the expected one, and prints any counterexample.
set -euo pipefail
model=$1.pml
expected_result=$2
shift 2
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cp "$(dirname "$0")/$model" "$work_directory"
cd "$work_directory"

spin "$@" -a "$model"
clang-19 -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM="${MODEL_MEMORY_MIB:-4000}" -o pan pan.c
./pan -b -n -w24 | tee search.txt

if grep -q 'assertion violated' search.txt; then
  spin "$@" -t -T -B "$model"
  [[ $expected_result == fails ]]
else
  # A search that exhausts its memory also reports 0 errors.
  [[ $expected_result == holds ]] && grep -q 'errors: 0$' search.txt && ! grep -q 'Search not completed' search.txt
fi
