#!/usr/bin/python3 -B
"""`disk import` takes an OVA, which is a tar archive, and a fixed VHD, whose signature is at its end, for raw disks (P66).
Right: without `--format raw` each is refused, as a VMDK is, or becomes the disk of 64 MiB that it holds. With `control` the file is the bare VMDK."""
from rigs.cluster import *

agent('ash', IMPORTS); start()
sh('truncate -s 64M plain.raw'); tw(f'disk import plain --host ash --path {ROOT}/plain.raw')
sh('qemu-img create -f vmdk -o subformat=streamOptimized disk.vmdk 64M && echo "<Envelope/>" > vm.ovf && tar --format=ustar -cf vm.ova vm.ovf disk.vmdk')
sh('qemu-img create -f vpc -o subformat=fixed,force_size=on fixed.vhd 64M')
def is_taken_for_raw(file):
    disk = file.split('.')[1]; done = run(f'disk import {disk} --host ash --path {ROOT}/{file}')
    if done.returncode not in (0, 1): cannot(done.said)
    return done.returncode == 0 and show(disk)['size_bytes'] != 64 * MIB
taken = list(filter(is_taken_for_raw, ['disk.vmdk'] if IS_CONTROL else ['vm.ova', 'fixed.vhd']))
verdict(taken, f'{" and ".join(taken)} became raw disks with exit 0', 'no such file is taken for a raw disk')
