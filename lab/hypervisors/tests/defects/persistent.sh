#!/bin/busybox sh
# A guest that nearly always has an unflushed write on vda, and that keeps trying after an error.
/bin/busybox --install /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in /modules/*; do insmod "$module"; done
echo booted
write() { echo "$version" | dd status=none of=/dev/vda bs=4096 seek="$1" oflag=direct conv="sync,notrunc$2"; }
version=0
while :; do
  if write 16000 ,fsync && write 16001; then echo "synced vda $((version += 1))"; else echo "vda gives errors"; fi
  usleep 300000
done
