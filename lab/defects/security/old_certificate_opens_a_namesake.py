"""A tenant's disk is deleted, and another tenant gets a disk of the same name. The first one's certificate must not open it.

    postdated   That certificate's issuer had a clock that was half an hour ahead. With `unseen`, it has never opened the first disk.
                With `restarted`, the agents restart after it has.
    forgotten   Between the two disks, the registry is restored from a backup that is older than both.
    lost        The registry is lost with no backup once the second disk exists.
    emptied     It is lost between the two, when there is no disk. With `new`, the hosts are reinstalled too.
    upgraded    Version 11 deletes the first disk. With `early`, it makes the second one too.
    ahead       The controller's clock is 20 minutes ahead until the first disk is gone, or with `still` throughout. The
                certificates then name their disks' ids, as a refusal advises.
    behind      The second disk is ordered from a machine whose clock is 20 minutes behind.
    returned    The first disk is forgotten instead, and later gets its name back. Then the second tenant must be refused."""
import contextlib
import glob

from rigs import releases, tlsrig
from rigs.tlsrig import *


def kept(tls, name): sp.run(['cp', '-a', tls, f'{ROOT}/{name}'], check=True); return f'{ROOT}/{name}'
def write(host, tls, data):
    try: h = guest(host, 'follow/db', tls)
    except nbd.Error as refusal: verdict(f'a new certificate is refused: {refusal}', None)
    h.pwrite(data.ljust(4096), 0); h.flush(); h.shutdown()
def read(host, tls):
    try: h = guest(host, 'follow/db', tls); found = bytes(h.pread(4096, 0)).strip(); h.shutdown(); return found
    except nbd.Error: return None
def stop(daemon): daemon['p'].kill(); daemon['p'].wait()
def replace_registry(backup=None):
    stop(controllers['one'])
    if backup: tw(f'registry restore {backup} --store {ROOT}/other')
    controller('one', f'{ROOT}/other')
def is_served(disk): return until(lambda: tw(f'disk show {disk}')['serving'], 30)
@contextlib.contextmanager
def clock(word, offset):
    faked = {'LD_PRELOAD': glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], 'FAKETIME': offset, 'FAKETIME_DONT_FAKE_MONOTONIC': '1'} if word in sys.argv else {}
    rig.ENV.update(faked); yield
    for name in faked: del rig.ENV[name]
def restart_controller(word):
    stop(controllers['one'])
    with clock(word, '+20m'): controller()
    assert until(lambda: len(up()) == 2)
def certificate(name):
    tls = issue('guest', 'db')
    if 'ahead' in sys.argv or (name == 'second' and is_reuse_known): sp.run([BIN, 'tls', 'issue', CA, '--role', 'guest', '--name', 'db', '--disk-id', tw('disk show db')['id'], '--out', tls], check=False)
    return kept(tls, name)
def upgrade():
    rig.BIN = tlsrig.BIN = BIN; stop(controllers['one'])
    for name in ('ash', 'birch'): stop(agents[name])
    controller(); agent('ash'); agent('birch')
    assert until(lambda: len(up()) == 2)

is_reuse_known = not {'forgotten', 'emptied', 'upgraded', 'returned'} & set(sys.argv)  # Such a disk opens only to a certificate with its id.
if 'upgraded' in sys.argv: rig.BIN = tlsrig.BIN = releases.version_11_binary()
start()
if 'ahead' in sys.argv: restart_controller('ahead')
tw(f'registry backup {ROOT}/early.json'); tw('disk create db --size 16M --host ash'); first = certificate('first')
if 'postdated' in sys.argv: postdate(first, 'guest', 'db')
if 'unseen' not in sys.argv: write('birch', first, b'first')
if 'restarted' in sys.argv:
    until(lambda: all(os.path.exists(f'{ROOT}/{name}/certificates.json') for name in agents), 5)
    for name in ('ash', 'birch'): stop(agents[name])
    assert until(lambda: not up()); agent('ash'); agent('birch'); assert until(lambda: len(up()) == 2)
if 'returned' in sys.argv: stop(agents['ash']); replace_registry(); assert until(lambda: 'birch' in up())
else: tw('disk delete db --force')
if 'forgotten' in sys.argv: replace_registry(f'{ROOT}/early.json'); assert until(lambda: len(up()) == 2)
if 'emptied' in sys.argv:
    assert until(lambda: not items(tw('disk list')) and not os.listdir(f'{ROOT}/ash/copies'))
    for name in ('ash', 'birch'): stop(agents[name])
    if 'new' in sys.argv: sp.run(['rm', '-r', f'{ROOT}/ash', f'{ROOT}/birch'], check=True)
    replace_registry(); agent('ash'); agent('birch'); assert until(lambda: len(up()) == 2)
if 'upgraded' in sys.argv and 'early' not in sys.argv: upgrade()
if 'ahead' in sys.argv: assert until(lambda: not items(tw('disk list'))); restart_controller('still')
with clock('behind', '-20m'): tw('disk create db --size 16M --host birch')
second = certificate('second'); write('birch', second, b'second')
if 'early' in sys.argv: upgrade()
if 'lost' in sys.argv: replace_registry(); assert is_served('db')

stranger, rightful, data = first, second, b'second'
if 'returned' in sys.argv:
    agent('ash'); assert until(lambda: len(items(tw('disk list'))) == 2)
    spare = next(disk['name'] for disk in items(tw('disk list')) if disk['name'] != 'db'); assert is_served(spare)
    tw('disk delete db --force'); tw(f'disk restore-name {spare}')
    stranger, rightful, data = second, issue('guest', 'db'), b'first'
assert until(lambda: all(read(host, rightful) == data for host in agents), 20), 'the rightful guest is refused'
found = [read(host, stranger) for host in agents]
verdict(any(found) and f'another tenant has read {found}', 'the old certificate is refused, and the new one works')
