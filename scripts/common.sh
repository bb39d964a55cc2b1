# shellcheck shell=bash
# Functions shared by the scripts. Sourcing this file changes to the repository root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

# Results that outlive a checkout: of clang-tidy and Spin, the previous release, and test servers.
export STEADYDISK_CACHE_DIRECTORY=${STEADYDISK_CACHE_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/steadydisk}

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  else
    sudo "$@"
  fi
}

# install_packages PURPOSE...: installs the missing packages of scripts/packages.txt.
install_packages() {
  local purpose package architecture missing_packages=()
  while read -r purpose package architecture; do
    if [[ " $* " == *" $purpose "* &&
      (-z $architecture || $architecture == "$(dpkg --print-architecture)") &&
      $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>&1) != installed* ]]; then
      missing_packages+=("$package")
    fi
  done <scripts/packages.txt
  ((${#missing_packages[@]} > 0)) || return 0

  echo "Installing Debian packages: ${missing_packages[*]}"
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --no-install-recommends "${missing_packages[@]}"
  # These packages start a system service, but only their binaries are needed.
  if [[ " ${missing_packages[*]} " == *" etcd-server "* ]]; then
    run_as_root service etcd stop
    run_as_root update-rc.d etcd disable
  fi
  if [[ " ${missing_packages[*]} " == *" containerd "* && -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now containerd
  fi
  if [[ " ${missing_packages[*]} " == *" postgresql-15 "* && -d /etc/postgresql/15/main ]]; then
    run_as_root pg_ctlcluster 15 main stop || true  # In a container it has not been started.
    echo manual | run_as_root tee /etc/postgresql/15/main/start.conf >/dev/null
  fi
}

# Prints STEADYDISK_JOBS if set, and otherwise one job for each core and 2 GiB of memory.
get_job_count() {
  local memory_bytes limit_file limit job_count
  memory_bytes=$(($(awk '/^MemAvailable:/ {print $2}' /proc/meminfo) * 1024))
  for limit_file in /sys/fs/cgroup/{memory.max,memory/memory.limit_in_bytes}; do
    if [[ -r $limit_file ]] && limit=$(<"$limit_file") && [[ $limit != max ]]; then
      memory_bytes=$((limit < memory_bytes ? limit : memory_bytes))
    fi
  done
  job_count=$((memory_bytes >> 31))
  job_count=$((job_count < $(nproc) ? job_count : $(nproc)))
  echo "${STEADYDISK_JOBS:-$((job_count > 0 ? job_count : 1))}"
}

# build_targets PRESET [TARGET...]: without a target, builds the preset's default targets.
# Concurrent builds of one preset wait for each other.
build_targets() {
  local preset=$1
  shift
  mkdir -p build
  flock "build/$preset.lock" cmake --preset "$preset" --log-level=WARNING >/dev/null
  flock "build/$preset.lock" \
    cmake --build --preset "$preset" --parallel "$(get_job_count)" ${1:+--target "$@"}
}
