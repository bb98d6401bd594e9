#!/bin/busybox sh
# The guest's only program. On each disk it rewrites a ring of files in turn, with contents that
# follow from a counter, and reads older ones back past the cache. At boot it checks the whole ring.
/bin/busybox --install /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in /modules/*; do insmod "$module"; done

ring=16

# Writes version $1 to a file in memory. Its first line is the version.
expect() { { echo "$1"; yes "$disk holds version $1" | head -c 60000; } >"/tmp/$disk"; }

check() {
  expect "$1"
  dd status=none if="file$(($1 % ring))" iflag=direct bs=1M | cmp -s - "/tmp/$disk" ||
    echo "FAILED to read version $1 of $disk"
}

write() {
  expect "$1"
  dd status=none if="/tmp/$disk" of=new bs=1M conv=fsync && mv new "file$(($1 % ring))" && sync .
}

exercise() {
  mkdir "/mnt/$disk"
  mount -o errors=remount-ro "/dev/$disk" "/mnt/$disk" && cd "/mnt/$disk" ||
    { echo "FAILED to mount $disk"; return; }
  last=$({ echo 0; head -qn 1 file* 2>/dev/null; } | sort -n | tail -n 1)
  for version in $(seq $((last > ring ? last - ring + 1 : 1)) "$last"); do check "$version"; done
  echo "found $disk $last"
  while write $((last + 1)); do
    last=$((last + 1))
    echo "synced $disk $last"
    check $((last - RANDOM % (last < ring ? last : ring)))
    usleep 200000
  done
  echo "FAILED to write $disk"
}

echo booted
# A disk with a FAT file system is the one that the firmware has booted.
for device in /dev/vd?; do
  disk=${device#/dev/}
  head -c 512 "$device" | grep -q FAT1 && continue
  exercise &
done
while :; do sleep 1000; done
