# shellcheck shell=bash
# Functions that ./run and ./test share. The working directory is the repository root.

# Checkouts of one commit then share the entries of ccache.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1
# For the precompiled headers. The depend mode also saves a preprocessor run for each cache miss.
export CCACHE_SLOPPINESS=pch_defines,time_macros CCACHE_PCH_EXTSUM=1 CCACHE_DEPEND=1

# Installs the missing packages among those that standard input lists.
install_packages() {
  local packages missing_packages=() privileged=(env)
  mapfile -t packages < <(grep -v -e '^#' -e '^$')
  if ! command -v dpkg-query >/dev/null; then
    echo "This script needs Debian 12. On another system, install the equivalents of packages.txt and use CMake." >&2
    return 1
  fi
  for package in "${packages[@]}"; do
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] ||
      missing_packages+=("$package")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}" >&2
  ((EUID == 0)) || privileged=(sudo env)
  local apt_get=("${privileged[@]}" DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
  "${apt_get[@]}" update >&2
  "${apt_get[@]}" install -y --no-remove --no-install-recommends "${missing_packages[@]}" >&2
}

# Usage: extract_package PACKAGE
# Unpacks a Debian package into build/PACKAGE. Installing it instead would start its system service.
extract_package() {
  [[ ! -d build/$1 ]] || return 0
  local download_directory=build/$1.download privileged=(env)
  ((EUID == 0)) || privileged=(sudo env)
  mkdir -p "$download_directory"
  (
    cd "$download_directory" || exit
    apt-get -q download "$1" || { "${privileged[@]}" apt-get -q update && apt-get -q download "$1"; }
  ) >&2
  dpkg-deb --extract "$download_directory/$1"_*.deb "$download_directory/files"
  mv "$download_directory/files" "build/$1"
  rm -r "$download_directory"
}

# Prints the number of parallel compiler processes: TILLERKV_JOBS, or one for each core that has 1.5 GiB of memory.
get_job_count() {
  local memory_bytes limit_bytes job_count
  memory_bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
  limit_bytes=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit_bytes =~ ^[0-9]+$ ]] && ((limit_bytes < memory_bytes)); then memory_bytes=$limit_bytes; fi
  job_count=$((memory_bytes / (1536 << 20)))
  job_count=$((job_count < $(nproc) ? job_count : $(nproc)))
  echo "${TILLERKV_JOBS:-$((job_count > 0 ? job_count : 1))}"
}

# Usage: build_preset PRESET TARGET...
build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  cmake --build "build/$1" --parallel "$(get_job_count)" --target "${@:2}" >&2
}

# Installs the headers and tools of bindings/node. Debian's npm is not in packages.txt, because it conflicts with the
# Node.js packages from other sources, which include their own.
install_node_modules() {
  command -v npm >/dev/null || install_packages <<<npm
  [[ bindings/node/node_modules/.package-lock.json -nt bindings/node/package-lock.json ]] ||
    npm --prefix bindings/node ci --no-audit --no-fund >&2
}

# Makes `go` compile and link against the C API in build/release.
export_go_environment() {
  export CGO_CFLAGS="-O2 -I$PWD/include" CGO_LDFLAGS="-L$PWD/build/release/lib -Wl,-rpath,$PWD/build/release/lib"
  # The build cache does not track a header outside the package, but it does track these flags.
  CGO_CFLAGS+=" -DTILLERKV_HEADER_CHECKSUM=$(cksum <include/tillerkv/tillerkv_c.h | cut -d ' ' -f 1)"
  export GOCACHE=$PWD/build/go-cache GOPATH=$PWD/build/go-path GOFLAGS=-buildvcs=false GOPROXY=off
}

# Builds the Go programs of the tests and the benchmark into build/go.
build_go_programs() {
  export_go_environment
  env -C tests/conformance/drivers/go go build -o "$PWD/build/go/"
  env -C bench/operations/go go build -o "$PWD/build/go/"
  env -C tests/go go test -c -race -o "$PWD/build/go/client_test"
}

# Usage: create_conda_environment PREFIX PACKAGE...
# Concurrent steps share micromamba's package cache, so they install one at a time.
create_conda_environment() {
  mkdir -p build
  flock build/micromamba.lock micromamba create --quiet --yes --prefix "$1" --channel conda-forge "${@:2}" >&2
}

# Installs the .NET SDK into build/dotnet-sdk, which needs micromamba, and puts `dotnet` on the path.
install_dotnet() {
  export DOTNET_ROOT=$PWD/build/dotnet-sdk/lib/dotnet
  [[ -x $DOTNET_ROOT/dotnet ]] || create_conda_environment "$PWD/build/dotnet-sdk" dotnet-sdk=8
  export PATH=$DOTNET_ROOT:$PATH DOTNET_CLI_HOME=$PWD/build/dotnet-home DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_NOLOGO=1
  export DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_GENERATE_ASPNET_CERTIFICATE=0
  export DOTNET_SKIP_WORKLOAD_INTEGRITY_CHECK=1 DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1
  # No build server outlives its command.
  export MSBUILDDISABLENODEREUSE=1 UseSharedCompilation=false
}

# Builds the C# programs of the tests and the benchmark, and the NuGet package, into build/dotnet.
build_dotnet_programs() {
  for project in tests/conformance/drivers/dotnet tests/dotnet bench/operations/dotnet; do
    dotnet build --verbosity quiet "$project"
  done
  dotnet pack --verbosity quiet --no-build bindings/dotnet
}
