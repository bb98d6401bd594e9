"""A fleet whose hosts can reboot, with guests that check their disks and that a script migrates, on top of rigs/fleet_rig.py."""
import contextlib
import uuid
from pathlib import Path

from rigs.fleet_rig import *

for folder in 'asked', 'answered', 'vms': os.mkdir(f'{ROOT}/{folder}')
os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater'); ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}'
def note(*words): print(time.strftime('%M:%S'), *words, flush=True)
def new_boot(name): Path(f'{ROOT}/{name}.boot').write_text(f'{uuid.uuid4()}\n'); sh(f'rm -rf {name}.shm; mkdir {name}.shm')
def add_machine(name, size='200M', rack=None, options=''):
    mount(name, f'-t tmpfs -o size={size} none'); hosts.append(name); new_boot(name)
    inner = (f'mount --bind {ROOT}/{name}.boot /proc/sys/kernel/random/boot_id; mount --bind {ROOT}/{name}.shm /dev/shm; exec {BIN} agent --name {name} --rack {rack or "r" + name} '
             f'--data {ROOT}/{name}/data --vhost-dir {ROOT}/{name}/v --listen {ip_of(name)}:7500 --nbd {ip_of(name)}:7600 {options}')
    lines[name] = f'unshare -m sh -c {shlex.quote(inner)}'; power_on(name)
def reboot(name, seconds=1): power_off(name, True); time.sleep(seconds); new_boot(name); power_on(name)

# A guest writes numbered blocks and flushes each. It keeps the numbers in a file, as its memory, and reads every block back when it starts.
Path(f'{ROOT}/guest.py').write_text(r'''
import json, nbd, os, random, signal, sys, time
vm, uris = sys.argv[1], sys.argv[2:]; stops = []; signal.signal(signal.SIGTERM, lambda *_: stops.append(1))
known = json.load(open(f'vms/{vm}.memory')) if os.path.exists(f'vms/{vm}.memory') else {}
def complain(what): open('complaints', 'a').write(f'{time.strftime("%M:%S")} {vm}: {what}\n')
def block(number): return number.to_bytes(8, 'big') * 512
try:
    links = []
    for uri in uris: links.append(nbd.NBD()); links[-1].connect_uri(uri)
    for key, number in known.items():
        disk, at = map(int, key.split())
        if links[disk].pread(4096, at * 4096) != block(number): complain(f'WRONG block {key}')
    while not stops:
        disk, at, number = random.randrange(len(links)), random.randrange(256), random.getrandbits(60)
        known.pop(f'{disk} {at}', None); links[disk].pwrite(block(number), at * 4096); links[disk].flush(); known[f'{disk} {at}'] = number; time.sleep(0.05)
except nbd.Error as error: complain(error)
json.dump(known, open(f'vms/{vm}.memory', 'w'))
''')
Path(f'{ROOT}/vm').write_text(r'''#!/bin/bash
uri() { grep -o 'nbd+unix://[^"]*'; }
launch() { vm=$1; echo $2 > vms/$vm.host; shift 2; setsid timeout 400 /usr/bin/python3 guest.py $vm "$@" </dev/null >/dev/null 2>&1 & echo $! > vms/$vm.pid; }
halt() { pid=$(cat vms/$1.pid); kill $pid; while [ -e /proc/$pid ] && ! grep -q '^State:.Z' /proc/$pid/status; do sleep 0.05; done 2>/dev/null; }
case $1 in
boot) uris=; for disk in $(cat vms/$2.disks); do uris="$uris $(tidewater disk attach $disk --host $3 --json | uri)"; done; launch $2 $3 $uris;;
halt) halt $2;;
migrate)
  vm=$TIDEWATER_VM; echo "$(date +%M:%S) $vm $TIDEWATER_FROM $TIDEWATER_TO $TIDEWATER_DISKS" >> migrations
  [ -e vms/$vm.disks ] || exit 0
  uris=; for disk in $(cat vms/$vm.disks); do
    shown=$(tidewater disk attach $disk --host $TIDEWATER_TO --successor --from $TIDEWATER_FROM --json) || exit 1; uris="$uris $(echo "$shown" | uri)"; done
  sleep ${MIGRATION_SECONDS:-0.3}; halt $vm
  tidewater disk handover $(cat vms/$vm.disks) --from $TIDEWATER_FROM --to $TIDEWATER_TO >/dev/null || exit 1
  launch $vm $TIDEWATER_TO $uris
  for disk in $(cat vms/$vm.disks); do tidewater disk detach $disk --host $TIDEWATER_FROM >/dev/null || exit 1; done
  echo "$(date +%M:%S) $vm has migrated" >> migrations;;
esac
'''); os.chmod(f'{ROOT}/vm', 0o755)
vms = {}
def add_vm(name, host, disks=1, size_mib=8):
    vms[name] = [f'{name}-{number}' for number in range(disks)]; Path(f'{ROOT}/vms/{name}.disks').write_text(' '.join(vms[name]))
    for disk in vms[name]: fill(disk, host, size_mib, f'--vm {name}')
def boot_vm(name, host): sh(f'./vm boot {name} {host}')
def place_of(vm): return Path(f'{ROOT}/vms/{vm}.host').read_text().strip()
def text(name): return Path(f'{ROOT}/{name}').read_text() if os.path.exists(f'{ROOT}/{name}') else ''
@atexit.register
def halt_vms():
    for vm in vms:
        pid = text(f'vms/{vm}.pid').strip()
        with contextlib.suppress(OSError):
            if pid and os.readlink(f'/proc/{pid}/cwd') == ROOT: os.kill(int(pid), signal.SIGKILL)
def worker(line): return parent.submit(spawn, f'{BIN} {line}').result()
def last_rollout(): return await_('the rollout', lambda: tw('rollout list'))[-1]['id']
