"""An owner's drive hangs, and its guest with it. The operator promotes the current sync standby at once.

The command first asks that owner to compare the copies, and waits until the hang is reported. The guest hangs for about ten seconds more than it did at 805ffc35.
With `control`, the operator gives `failover --host`, which does not compare."""
from rigs.oncall_rig import *

cluster('ash birch')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to birch --sync'); current('db'); time.sleep(2)
def write():
    h = guest('db')
    try:
        while True: h.pwrite(b'B' * 4096, 0); h.flush(); time.sleep(.05)
    except nbd.Error: pass
threading.Thread(target=write, daemon=True).start(); time.sleep(1)
sh(f'fsfreeze -f {ROOT}/ash'); asked = time.time()
try: code = say('failover --host ash --wait' if CONTROL else 'standby promote db').returncode; seconds = time.time() - asked
finally: sh(f'fsfreeze -u {ROOT}/ash')
assert code == 0
verdict(seconds > 10, f'the promotion took {seconds:.1f} s', f'the promotion took {seconds:.1f} s')
