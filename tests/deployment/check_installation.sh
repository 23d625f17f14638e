#!/bin/bash
# Usage: tests/deployment/check_installation.sh install|test DIRECTORY
# `install` installs the clients from the repository's last commit into DIRECTORY, which is outside the checkout, and
# needs micromamba. `test` then tests them, with each supported Python.
set -euo pipefail
root=$(dirname "$(dirname "$(dirname "$(readlink -f "$0")")")")
directory=$(readlink -f "$2")
python_versions=(3.11 3.12 3.13)

install_clients() {
  cd "$root"
  source scripts/setup.sh
  for version in "${python_versions[@]}"; do
    create_conda_environment "$directory/$version" "python=$version" pip pytest pytest-xdist anyio gevent uvloop
  done
  cd "$directory"
  echo '{}' >package.json
  npm install --no-audit --no-fund "git+file://$root"
  for version in "${python_versions[@]}"; do
    "$version/bin/python" -m pip install --quiet --no-index "git+file://$root"
  done
}

test_clients() {
  cd "$directory"
  node --input-type=module --eval 'import { testing } from "tillerkv";
await (await testing.startCluster()).connect().run((tx) => tx.set("key", "value"));'
  for version in "${python_versions[@]}"; do
    "$version/bin/python" -m pytest --quiet --numprocesses 4 -o "pythonpath=bench tests/support" "$root/tests/python"
  done
}

"$1_clients"
