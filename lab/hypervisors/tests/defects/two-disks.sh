#!/bin/busybox sh
# A guest that is busy on vda, and logs to vdb. It writes to vdb only when vda fails, and once more when a
# third disk is plugged in. Each boot lists the files on vdb.
/bin/busybox --install /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in /modules/*; do insmod "$module"; done
mkdir /mnt/vda /mnt/vdb
mount /dev/vda /mnt/vda
mount /dev/vdb /mnt/vdb
echo booted
echo "vdb has:" $(ls /mnt/vdb)
log() { echo "$1" >"/mnt/vdb/$1" && sync "/mnt/vdb/$1" /mnt/vdb && echo "vdb has synced $1"; }
log started
# Nothing is left for the kernel to write later.
fsfreeze --freeze /mnt/vdb && fsfreeze --unfreeze /mnt/vdb
log ready
sync

(
  until [ -e /dev/vdc ]; do usleep 200000; done
  log plugged || echo "vdb gives errors"
  sync
  echo "the last write has ended"
) &
version=0
while echo $version | dd status=none of=/dev/vda bs=4096 seek=16000 oflag=direct conv=sync,fsync,notrunc; do
  echo "synced vda $((version += 1))"
  usleep 100000
done
log vda-has-failed
while :; do sleep 1000; done
