#!/bin/busybox sh
# shellcheck shell=dash
# The guest's only program. On each disk, also one that is plugged in later, it writes rising numbers to a ring
# of blocks behind the boot image. Before it overwrites a block, it checks past its cache that this holds
# what it last put there. So it notices a lost write, and a second writer.
/bin/busybox --install /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in /modules/*; do insmod "$module"; done
read -r boot </proc/sys/kernel/random/boot_id
first=32768 ring=8

load() { dd status=none if="/dev/$1" bs=4096 skip=$((first + $2)) count="$3" iflag=direct | tr -d '\0'; }

keep_writing() {
  found=$(load "$1" 0 $ring | sort -n | tail -n 1)
  number=${found:=0}
  while read -r sectors <"/sys/block/$1/size"; do
    read -r began _ </proc/uptime
    number=$((number + 1))
    slot=$((number % ring))
    old=$(load "$1" $slot 1)
    [ "${old:-0}" = $((number > ring ? number - ring : 0)) ] || break
    echo $number | dd status=none of="/dev/$1" bs=4096 seek=$((first + slot)) conv=sync,fsync,notrunc oflag=direct || break
    echo "synced $1 $boot $sectors $found $number . $began"
    # A disk of 3 GiB gets no rest, so that no wait can hide in one.
    [ "$sectors" = $((3 << 21)) ] || sleep 0.2
  done
  echo "FAILED $1 at $number, over ${old:-nothing}"
}

while :; do
  for path in /sys/block/vd?; do
    if [ -b "/dev/${path##*/}" ] && [ ! -e "/tmp/${path##*/}" ]; then
      : >"/tmp/${path##*/}"
      keep_writing "${path##*/}" &
    fi
  done
  sleep 1
done
