#!/usr/bin/python3 -B
"""A qcow2 file ends inside its last cluster, because the zeroes at its end have been cut off. QEMU reads the rest as zeroes, and `qemu-img check` finds nothing.
`disk import` calls the file damaged, and refers to that same check.
Right: it is imported and equals what QEMU reads, or the refusal says that it may be cut short, or how to convert it. With `control` the file is whole."""
import re

from rigs.cluster import *

agent('ash', IMPORTS); start()
sh('qemu-img create -f qcow2 whole.qcow2 64M && qemu-io whole.qcow2 -c "write -P 7 1M 512" && cp whole.qcow2 db.qcow2')
if not IS_CONTROL: sh('truncate -s -65024 db.qcow2')
sh('qemu-img check db.qcow2 && qemu-img compare whole.qcow2 db.qcow2')
done = run(f'disk import db --host ash --path {ROOT}/db.qcow2 --format qcow2')
if done.returncode not in (0, 1): cannot(done.said)
if done.returncode: verdict(not re.search('cut short|truncated|qemu-img convert', done.said), 'an image that passes `qemu-img check` is refused: ' + done.said, done.said)
verdict(sh(f'qemu-img compare -F raw whole.qcow2 {show("db")["attach_uri"]}', False).returncode, 'the disk differs from the image', 'the disk equals the image')
