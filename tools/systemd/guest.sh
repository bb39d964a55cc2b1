#!/bin/bash
# Runs as a service in the guest of run.sh. One machine has every role, with an address for each
# host. The first boot installs the cluster, and the second checks that it starts by itself.
set -Eeuo pipefail
trap 'echo "failed: line $LINENO: $BASH_COMMAND"; journalctl --no-pager -b -n 150 -u "steadydisk*"' ERR
cd /root
export STEADYDISK_CONFIG=/root/fleet/client.toml
socket=/run/steadydisk/nbd.sock
uri="nbd+unix:///db?socket=$socket"
units=(steadydisk-{etcd,manager,exporter,api,gateway} steadydisk-node@store-{1,2,3})

wait_until() {
  local deadline=$((SECONDS + 300))
  until "$@"; do
    ((SECONDS < deadline))
    sleep 1
  done
}

is_healthy() {
  local status
  status=$(steadydisk status 2>&1) && grep -q '^Health: *ok' <<<"$status" &&
    grep -q '^compute-1 *up' <<<"$status"
}

run_as_qemu() { setpriv --reuid=qemu --regid=nogroup --init-groups "$@"; }

install_cluster() {
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y ./steadydisk.deb
  systemctl disable --now etcd
  steadydisk init fleet --control control-1=192.0.2.1
  for index in 1 2 3; do
    device=/dev/disk/by-id/virtio-store-$index
    steadydisk join node fleet "store-$index" --address "192.0.2.1$index" --device "$device"
    steadydisk format "$device"
    echo "SYMLINK==\"${device#/dev/}\", OWNER=\"steadydisk\"" >>/etc/udev/rules.d/90-steadydisk.rules
  done
  udevadm control --reload && udevadm trigger --settle --subsystem-match=block
  steadydisk join gateway fleet compute-1
  steadydisk join exporter fleet control-1 --address 192.0.2.1
  steadydisk join api fleet control-1 --address 192.0.2.1
  for host in fleet/hosts/*; do
    rsync -a --chown=steadydisk:steadydisk "$host/" /etc/steadydisk/
  done
  systemctl enable --now steadydisk-gateway.socket "${units[@]}"
  wait_until is_healthy
  steadydisk-etcdctl endpoint health --cluster
}

check_io() {
  steadydisk volume create db --size 16M
  steadydisk volume attach db --gateway compute-1
  useradd --system qemu
  if run_as_qemu nbdinfo --size "$uri"; then
    false  # Only the group may open the socket.
  fi
  usermod --append --groups steadydisk-nbd qemu
  head -c 16M /dev/urandom >expected.raw
  run_as_qemu nbdcopy - "$uri" <expected.raw
  steadydisk snapshot create db@first
  run_as_qemu nbdcopy "$uri" - | cmp - expected.raw
}

# One QEMU client writes and verifies across a restart, a crash and a stop of the gateway.
check_gateway_restart() {
  local inode reply pattern=0 action
  inode=$(stat -c %i "$socket")
  coproc client {
    run_as_qemu stdbuf -oL qemu-io --image-opts \
      "driver=nbd,export=db,server.type=unix,server.path=$socket,reconnect-delay=3600" 2>&1
  }
  for action in is-active restart "kill --signal=KILL" stop; do
    # shellcheck disable=SC2086
    systemctl $action steadydisk-gateway.service
    for command in "read -P $pattern" "write -P $((++pattern))"; do
      [[ $command == "read -P 0" ]] && continue
      echo "$command 0 1M" >&"${client[1]}"
      read -r -t 300 reply <&"${client[0]}"
      echo "after $action: $reply"
      [[ $reply == *"1048576/1048576 bytes"* ]]
      read -r reply <&"${client[0]}"
    done
  done
  echo quit >&"${client[1]}"
  [[ $(stat -c %i "$socket") == "$inode" ]]
}

# One QEMU client that cannot reconnect writes across reloads, of which one fails.
check_gateway_reload() {
  local reply old_pid new_pid config=/etc/steadydisk/gateway.toml
  coproc client { run_as_qemu stdbuf -oL qemu-io -f raw "$uri" 2>&1; }
  for setting in '' 'nbd_socket = "/tmp/other"' '' ''; do
    old_pid=$(systemctl show -P MainPID steadydisk-gateway)
    echo "$setting" >>"$config"
    systemctl reload steadydisk-gateway || [[ -n $setting ]]
    sed -i '$d' "$config"
    new_pid=$(systemctl show -P MainPID steadydisk-gateway)
    echo "reload: $old_pid to $new_pid"
    [[ -n $setting && $new_pid == "$old_pid" || -z $setting && $new_pid != "$old_pid" ]]
    echo "write 0 1M" >&"${client[1]}"
    read -r -t 300 reply <&"${client[0]}"
    [[ $reply == *"1048576/1048576 bytes"* ]]
    read -r reply <&"${client[0]}"
  done
  echo quit >&"${client[1]}"
  wait
}

check_rolling_restart() {
  systemctl restart steadydisk-etcd steadydisk-manager steadydisk-exporter steadydisk-api
  wait_until is_healthy
  for name in store-{1,2,3}; do
    wait_until steadydisk node ok-to-stop "$name"
    steadydisk node maintenance "$name"
    systemctl restart "steadydisk-node@$name"
    steadydisk node resume "$name"
    wait_until is_healthy
  done
}

check_units() {
  wait_until is_healthy
  nbdcopy "nbd+unix:///db@first?socket=$socket" - | cmp - expected.raw
  for unit in "${units[@]}"; do
    systemctl --quiet is-active "$unit"
  done
  [[ -n $(ss -Hltn 'sport = 7201') && -s /var/log/steadydisk/audit.log ]]
  [[ -n $(ss -Hltn 'sport = 7301') && -s /usr/share/steadydisk/steadydisk_v1.proto ]]
  # A unit that had to be killed, or that exited with an error, logs this.
  if journalctl -q -u 'steadydisk*' -g 'Failed with result' | grep -v "gateway.*'signal'"; then
    false
  fi
  [[ $(</sys/fs/cgroup/steadydisk.slice/cpu.weight) == 10000 ]]
  steadydisk status
  journalctl -q --no-pager -b -u 'steadydisk-[gmn]*' -g 'warning|error' |
    grep -v 'event loop stalled\|late write' || true
}

# One address for each host of the deployment.
configure_network() {
  printf '[Match]\nName=lo\n[Network]\n' >/etc/systemd/network/10-hosts.network
  printf 'Address=192.0.2.%s/32\n' 1 11 12 13 >>/etc/systemd/network/10-hosts.network
  systemctl enable --now systemd-networkd
  systemctl disable systemd-networkd-wait-online
}

if [[ ! -d fleet ]]; then
  for step in configure_network install_cluster check_io check_gateway_reload \
    check_gateway_restart check_rolling_restart check_units; do
    echo "$SECONDS s: $step"
    "$step"
  done
  echo "passed: install"
else
  check_units
  echo "passed: reboot"
fi
