#!/usr/bin/python3 -B
"""A disk is evacuated to birch and returned, which leaves a stale copy on half of birch's drive. A guest that lives on birch then writes 10 MiB a second,
and gets ENOSPC although its own disk would fit. The stale copy only makes another move cheaper, and its disk is served elsewhere.
Right: the stale copy gives way, and every write succeeds. With `control` the operator discards the copy first."""
from rigs.cluster import *

for name in 'ash', 'birch': agent(name, '--uplink 2Gbit', '400M')
start(); create('visitor', 'ash', 200); create('tenant', 'birch', 250, 50)
tw(f'evacuation return {tw("evacuate --host ash --wait")["id"]} --wait')
if IS_CONTROL: run('disk discard-copy visitor --host birch')
time.sleep(5); guest = connect('tenant')
try:
    for at in range(50, 250): guest.pwrite(os.urandom(MIB), at * MIB); guest.flush(); time.sleep(0.1)
except nbd.Error as error:
    if error.errno != 'ENOSPC': raise
    verdict(True, f'a guest gets ENOSPC with {at} MiB on a drive of 400 MiB, and the other disk has the copies {[(it["host"], it["role"]) for it in show("visitor")["copies"]]}')
verdict(False, '', 'every write succeeds')
