#!/bin/bash
# Usage: scripts/build_optimized.sh [BASE_PORT]
# Builds build/optimized/tillerkv with profile-guided and link-time optimization, after ./run --build-only.
# Its peak throughput is about 17% higher. It is not the default, because it compiles the server twice more and runs a
# cluster in between. Use it where the leader is the limit; see journal/leader-machine.md.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
source scripts/setup.sh
printf '%s\n' llvm-19 libclang-rt-19-dev | install_packages

# Usage: build_server NAME FLAGS
build_server() {
  cmake --preset release -B "build/$1" --log-level=WARNING -DCMAKE_CXX_FLAGS="-gline-tables-only $2" \
    -DCMAKE_AR=/usr/bin/llvm-ar-19 -DCMAKE_RANLIB=/usr/bin/llvm-ranlib-19 >/dev/null
  cmake --build "build/$1" --clean-first --parallel "$(get_job_count)" --target tillerkv >&2
}

profile_directory=$PWD/build/instrumented/profiles
build_server instrumented "-fprofile-generate=$profile_directory"
rm -rf "$profile_directory"
for mode in "" --cached-sessions; do
  /usr/bin/python3 -m bench.throughput --binary build/instrumented/tillerkv --actors 200000 ${mode:+"$mode"} \
    --cluster "--nodes 4 --base-port ${1:-7300}" --steps concurrency:4096:10
done
llvm-profdata-19 merge --output "$profile_directory/merged.profdata" "$profile_directory"/*.profraw
build_server optimized "-fno-omit-frame-pointer -flto=thin -fprofile-use=$profile_directory/merged.profdata"
