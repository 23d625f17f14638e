#!/bin/bash
# Usage: tests/deployment/check_installation.sh
# Installs the clients from the repository's last commit, outside the checkout, and tests each supported Python.
# Needs micromamba.
set -euo pipefail
root=$(dirname "$(dirname "$(dirname "$(readlink -f "$0")")")")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$root"
source scripts/setup.sh
python_versions=(3.11 3.12 3.13)
for version in "${python_versions[@]}"; do
  create_conda_environment "$directory/$version" "python=$version" pip pytest pytest-xdist anyio gevent uvloop
done
cd "$directory"

echo '{}' >package.json
# The builds have a lower priority than the clusters of concurrent tests, which must meet deadlines in real time.
nice -n 19 npm install --no-audit --no-fund "git+file://$root"
node --input-type=module --eval 'import { testing } from "tillerkv";
await (await testing.startCluster()).connect().run((tx) => tx.set("key", "value"));'

for version in "${python_versions[@]}"; do
  nice -n 19 "$version/bin/python" -m pip install --quiet --no-index "git+file://$root"
  "$version/bin/python" -m pytest --quiet --numprocesses 4 -o "pythonpath=bench tests/support" "$root/tests/python"
done
