#!/bin/bash
# EXPERIMENT: `b` is without writing behind, and `h` stages large writes on a helper.
export TIDEWATER_ACCEPT_SHARED_DRIVE=true
mkdir -p /dev/shm/q; for s in '' b h; do cp target/release/tidewater /dev/shm/q/tw-$s; done
r() { ../start/target/release/tidewater-bench serving --tls --guests vhost --size-gib 1 --seconds 2 "$@" 2>&1 | grep -E 'one run|iops|rror' | tr -s ' ' | sed 's/+tls//g; s/ standby//g; s/_iops//'; }
n=$(cat /tmp/turn2 2>/dev/null || echo 0); echo $((n+1)) >/tmp/turn2
both='--binary o=../start/target/release/tidewater --binary n=/dev/shm/q/tw-'
r $both --pattern write_flushed,write_d32,sequential_1m --only 'qemu,alone,sync standby'
r --binary b=/dev/shm/q/tw-b --binary h=/dev/shm/q/tw-h --pattern write_d32,sequential_1m --only ' sync standby'
r $both --pattern write_flushed --only holes
p=(sequential_1m write_d32 sequential_1m); s=('' '' h)
truncate -s 64M /dev/shm/q/probe; r --binary /dev/shm/q/tw-${s[$n]} --pattern ${p[$n]} --only ' sync standby' >/dev/null; python3 lab/bench/timeline.py /dev/shm/q/probe bulk; rm /dev/shm/q/probe
