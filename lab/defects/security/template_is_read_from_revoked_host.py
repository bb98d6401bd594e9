"""A disk is being filled from a template on ash, when ash is found to have been taken over and is revoked. docs/security.md says that agents
close the connections that use a revoked certificate. But birch keeps the one to ash open, takes the rest of the disk from it, and the command
exits 0. The script stands in for the intruder by changing the end of the template's image after the revocation."""
from rigs.tlsrig import *
import glob
SIZE = 64 << 20
start('--uplink', '3MB', '--compression', 'off')
tw('disk create base --size 64M --host ash'); operator = rig.ENV['TIDEWATER_TLS']
h = guest('ash', 'base', operator)
for at in range(0, SIZE, 1 << 20): h.pwrite(os.urandom(1 << 20), at)
h.flush(); h.shutdown()
creating = spawn([BIN, *'disk create db --from base --host birch'.split()], 'create')
def filled(): return sum(os.stat(path).st_blocks * 512 for path in glob.glob(f'{ROOT}/birch/**/image.raw', recursive=True)) >> 20
assert until(lambda: filled() >= 4, 20)
tw('host revoke ash'); time.sleep(4); before = filled(); assert before < 48, before
planted = b'planted after the revocation'.ljust(4096, b'.')
with open(rig.image('ash'), 'r+b') as f: f.seek(SIZE - 4096); f.write(planted); f.flush(); os.fsync(f.fileno())
until(lambda: creating.poll() is not None, 40)
print(f'4 s after the revocation birch had {before} MiB, and it now has {filled()} MiB; the command: exit', creating.poll())
is_planted = creating.poll() == 0 and guest('birch', 'db', operator).pread(4096, SIZE - 4096) == planted
verdict(['birch has made a disk from bytes that a host sent long after it was revoked'] if is_planted else [], 'nothing more was taken from the revoked host')
