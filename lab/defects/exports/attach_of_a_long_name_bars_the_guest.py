"""`disk attach` of a disk whose socket's path would be too long exits 3 and says that the agent keeps trying, which can never succeed. The disk is attached all the same, so its guest on the plain export can no longer write.

    control   the name is short"""
from rigs.operator_rig import *
begin('ash')
disk = 'd' * (5 if CONTROL else 110)
tw(f'disk create {disk} --size 4M --host ash'); put(disk, b'1' * 4096)
answer = run(f'disk attach {disk} --host ash')
def is_writable():
    try: put(disk, b'2' * 4096); return True
    except nbd.Error: return False
state = f'`disk attach` exits {answer.returncode}: {answer.stderr.strip()}'
verdict(answer.returncode != 0 and not (answer.returncode == 1 and is_writable()), state, state)
