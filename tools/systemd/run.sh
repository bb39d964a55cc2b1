#!/bin/bash
# Boots Debian 12 with systemd in QEMU, with software emulation, and follows
# docs/operations/install.md there.
# guest.sh has the checks. It needs root, mmdebstrap and access to this host's Debian mirror.
#
# Usage: tools/systemd/run.sh PACKAGE.deb WORK_DIRECTORY
set -euo pipefail

package=$(realpath "${1:?the path of the package, as scripts/package prints it}")
guest_script=$(realpath "$(dirname "$0")/guest.sh")
mkdir -p "${2:?a work directory, which keeps the root file system for the next run}"
cd "$2"

# The guest has no network, so it gets the package's dependencies in advance.
if [[ ! -d root ]]; then
  dependencies=$(dpkg-deb --field "$package" Depends | sed 's/ ([^)]*)//g; s/ | [^,]*//g; s/ //g')
  rm -rf root.partial
  mapfile -t source_files < <(find /etc/apt -name 'sources.list' -o -name 'debian.sources')
  mmdebstrap --variant=apt --include="$dependencies" \
    --include=systemd-sysv,udev,dbus,iproute2,rsync,etcd-server,etcd-client,libnbd-bin,qemu-utils \
    bookworm root.partial "${source_files[@]}"
  mv root.partial root
fi
cp "$package" root/root/steadydisk.deb
cp "$guest_script" root/root/guest.sh
cat >root/etc/systemd/system/check.service <<'UNIT'
[Unit]
SuccessAction=poweroff
FailureAction=poweroff

[Service]
ExecStart=/bin/bash /root/guest.sh
StandardOutput=tty
TTYPath=/dev/ttyS0
UNIT
systemctl --quiet --root=root add-wants multi-user.target check.service

rm -f ./*.img
trap 'rm -f ./*.img' EXIT
mkfs.ext4 -q -d root root.img 3G
disk_options=(-drive "file=root.img,format=raw,if=virtio,cache=unsafe")
for index in 1 2 3; do
  truncate -s 256M "store-$index.img"
  disk_options+=(-drive "file=store-$index.img,format=raw,if=none,id=disk$index,cache=unsafe"
                 -device "virtio-blk-pci,drive=disk$index,serial=store-$index,addr=1$index")
done
kernel=$(printf '%s\n' /boot/vmlinuz-*[0-9]-amd64 | tail -n 1)

for phase in install reboot; do
  timeout 1800 qemu-system-x86_64 -accel tcg -cpu Westmere -smp 4 -m 3G -nodefaults -display none \
    -serial stdio -no-reboot -kernel "$kernel" -initrd "${kernel/vmlinuz/initrd.img}" \
    -append "root=/dev/vda rw console=ttyS0 quiet panic=-1 no_timer_check mitigations=off
             systemd.mask=serial-getty@ttyS0.service" \
    "${disk_options[@]}" </dev/null | tee "$phase.log"
  grep -q "^passed: $phase" "$phase.log"
done
