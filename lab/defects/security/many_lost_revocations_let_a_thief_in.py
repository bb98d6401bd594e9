"""The certificates of 600 guests are revoked, and those of five operators. The controller's machine then comes back from a snapshot. The host is up and
knows of them all, but gives them back one at a time, and the controller waits for only 5 s. So a thief deletes a disk. With the argument `control`,
no guest's certificate is revoked."""
import os, shutil, sys
from rigs.tlsrig import *

def stop(): controllers['one']['p'].terminate(); controllers['one']['p'].wait()
start(names=['ash'])
thieves = [issue('operator', f'mallory{n}') for n in range(5)]
for n in range(5): tw(f'disk create db{n} --size 16M --host ash')
stop(); shutil.copytree(f'{ROOT}/ctl', f'{ROOT}/snapshot'); controller()
assert until(lambda: 'ash' in up(), 20, 0.2)
for n in range(0 if 'control' in sys.argv else 600):
    assert api(rig.ENV['TIDEWATER_TLS'], 'POST', '/v1/revocations', dict(role='guest', name=f'vm{n}', serials=[f'{n + 4096:x}']))[0] == 200
for n in range(5): tw(f'tls revoke --role operator --name mallory{n} --force')
assert until(lambda: 'mallory4' in open(f'{ROOT}/ash/revocations.json').read(), 20)

stop(); shutil.rmtree(f'{ROOT}/ctl'); os.rename(f'{ROOT}/snapshot', f'{ROOT}/ctl'); controller()
attempts = [sp.Popen([BIN, 'disk', 'delete', f'db{n}'], env=dict(rig.ENV, TIDEWATER_TLS=tls), stdout=sp.DEVNULL, stderr=sp.DEVNULL) for n, tls in enumerate(thieves)]
deleted = sum(attempt.wait(90) == 0 for attempt in attempts)
print(log('one').count('had forgotten'), 'revocations have been taken back')
verdict(deleted and f'revoked certificates have deleted {deleted} disks', 'the certificates stayed revoked')
