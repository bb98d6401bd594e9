#!/bin/bash
# EXPERIMENT: each call runs the next group of timelines.
export TIDEWATER_ACCEPT_SHARED_DRIVE=true
c=$(cd "$(dirname "$0")/../.." && pwd); n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) >/tmp/turn
mkdir -p /dev/shm/p; cp "$c/target/release/tidewater" /dev/shm/p/tw-
run() { "$c/target/release/tidewater-bench" serving --tls --guests vhost --size-gib 1 --binary /dev/shm/p/tw- "$@" 2>&1 | grep -E 'one run|iops|flushed_syncs|rror' | tr -s ' ' | sed 's/tidewater+tls //g'; }
probe() { k=$1; shift; rm -f /dev/shm/p/probe; truncate -s 64M /dev/shm/p/probe; run "$@" | grep -E 'iops|rror'; python3 "$c/lab/bench/timeline.py" /dev/shm/p/probe "$k"; rm /dev/shm/p/probe; }
case $n in
0|3) for o in alone 'async standby' ' sync standby'; do probe commits --seconds 2 --pattern write_flushed --only "$o"; done; run --seconds 2 --pattern write_flushed --only qemu;;
1) for o in alone 'async standby' ' sync standby'; do probe commits --seconds 4 --pattern write_flushed --only "$o" --flush-us 1000; done; run --seconds 2 --pattern write_flushed --only qemu --flush-us 1000;;
2) for p in write_d32 sequential_1m; do for o in alone ' sync standby'; do probe bulk --seconds 1 --pattern $p --only "$o"; done; done;;
4) run --seconds 6 --pattern write_flushed --only 'qemu,alone,holes,sync standby';;
5) probe commits --seconds 2 --pattern write_flushed --only holes; probe commits --seconds 2 --pattern write_flushed --only ' sync standby' --shared-processors; lscpu | grep -i 'model\|L3\|thread';;
esac; true
