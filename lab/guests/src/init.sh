#!/bin/busybox sh
# The guest's first and only program. It runs each line "NUMBER COMMAND" from the second serial
# port, and answers on the first.
/bin/busybox --install /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
echo 1 >/sys/devices/system/cpu/cpu1/online || exit
for module in /modules/*; do insmod "$module"; done
exec </dev/ttyS1
stty -echo

open_disk() { mount -o discard,errors=remount-ro /dev/vda /mnt; }

# A file's name holds its writer, its number and its checksum. It is announced once it is durable.
write_files() {
  number=0
  while [ ! -e /tmp/stop ]; do
    number=$((number + 1))
    head -c $((1 + RANDOM * 4)) /dev/urandom >"/tmp/$1"
    name=$1-$number-$(md5sum <"/tmp/$1" | cut -c-32)
    # Its predecessor's blocks are discarded, and soon used again.
    dd status=none if="/tmp/$1" of="/mnt/scratch$1" conv=fsync &&
      dd status=none if="/tmp/$1" of="/mnt/files/$name" conv=fsync &&
      echo "synced $name" &&
      dd status=none if="/mnt/files/$name" iflag=direct bs=1M | cmp -s - "/tmp/$1" ||
      { echo "failed $name"; return; }
  done
}

# One on each processor, and so on each of the disk's queues.
start_writing() {
  mkdir /mnt/files || return
  for writer in 1 2; do
    (read -r pid _ </proc/self/stat; taskset -p $writer "$pid" >/dev/null; write_files $writer) &
  done
}

# Keeps the disk changing a page of memory that the processors never write.
start_reading() {
  head -c 33554432 /dev/urandom >/mnt/noise || return
  while [ ! -e /tmp/stop ]; do dd status=none if=/mnt/noise of=/dev/null iflag=direct bs=4K; done &
}

stop_writing() { touch /tmp/stop; wait; }

# Reads every file from the disk, not from the cache.
list_files() { sync && echo 3 >/proc/sys/vm/drop_caches && find /mnt/files -type f -exec md5sum {} +; }

echo booted
while read -r order command; do
  eval "$command"
  echo "done $order $?"
done
