"""Birch has the standby of `db`, and owns `other`, whose guest is writing. There is no room on birch for a second image of `db`. A template or
a qcow2 import stops before the host is full, but `disk recover` writes until the file system is full, and the other guest gets errors."""
from rigs.mirrors import *
os.mkdir(f'{ROOT}/birch'); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=700M', 'none', f'{ROOT}/birch'], check=True); mounts.append(f'{ROOT}/birch')
def free(): s = os.statvfs(f'{ROOT}/birch'); return s.f_bavail * s.f_frsize // MIB
start()
tw('disk create db --size 400M --host ash'); fill('ash', 'db', 400 * MIB); tw('standby add db --to birch'); current('db')
tw('disk create other --size 64M --host birch'); h = conn('birch', 'other')
print('free on birch:', free(), 'MiB')
recovering, errors, least, block = spawn([BIN, *'disk recover db --as new'.split()], 'recover'), [], free(), 0
while recovering.poll() is None and block < 16000:
    try: h.pwrite(b'x' * 4096, block * 4096)
    except nbd.Error as error: errors.append(error.errno)
    block += 1; least = min(least, free()); time.sleep(0.001)
recovering.wait(60); print('recover: exit', recovering.returncode, log('recover').strip()); time.sleep(5)
print(f'the least that was free: {least} MiB; now free: {free()} MiB; alerts {alerts()}')
verdict(errors, f'{len(errors)} of {block} writes by the guest of another disk failed with {set(errors)}', 'the other guest had no error')
