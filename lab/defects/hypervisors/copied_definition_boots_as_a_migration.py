"""`virsh migrate --offline` copies the definition of a running VM to birch. A start there must be refused at once while the VM runs on ash, and must
succeed once it has stopped.

    later     the only start is the second one
    control   the definition is copied with `virsh dumpxml` and `define`"""
import os
import re
import subprocess
import sys
import time

from rigs.machines_rig import (
    IS_CONTROL,
    TEMPLATE,
    attempt,
    boot,
    enter,
    formatted_disk,
    shell,
    verdict,
)

NAME, BIRCH = f'db{os.getpid()}', 'qemu+ssh://birch/system'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.DOTALL)[0].replace('web.sock', f'{NAME}.sock'))
if IS_CONTROL:
    shell('ash', f'virsh dumpxml --inactive {NAME} >/tmp/{NAME}; virsh -c {BIRCH} define /tmp/{NAME}')
else:
    shell('ash', f'virsh migrate --offline --persistent {NAME} {BIRCH}')
if 'later' not in sys.argv:
    start = subprocess.run(enter('birch', f'timeout 30 virsh start {NAME}'), capture_output=True, text=True, check=False)
    if 'is already running' not in start.stderr:
        verdict(True, f'the second boot exits {start.returncode} {start.stderr.strip()}, and the VM is active on {vm.hosts("")}', '')
time.sleep(5)
shell('ash', f'virsh destroy {NAME}')
time.sleep(3)
verdict(not (attempt('birch', f'virsh start {NAME}') and vm.writes()), 'the VM does not start on birch', 'it starts on birch only once it has stopped on ash')
