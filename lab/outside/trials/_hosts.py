"""A cluster on loopback for the trials that give a host a faulty drive. Guests connect through elm, which holds no copy."""
from common import *

if not os.environ.get('DRIVE_INSIDE'):  # A second writer needs addresses that are not loopback's.
    SETUP = 'ip link set lo up && ip address add 10.9.0.1/32 dev lo && ip address add 10.9.0.2/32 dev lo && exec "$@"'
    os.execvpe('unshare', ['unshare', '-nm', '--propagation', 'private', 'sh', '-c', SETUP, '-', sys.executable, '-u', *sys.argv], dict(os.environ, DRIVE_INSIDE='1'))
# isort: split
from rigs import drive, rig, units
from rigs.rig import ROOT, agents, tw, uri

command = commander(rig.BIN, rig.ENV)
rig.start(names=('ash', 'birch', 'elm'))
tw('host cordon elm')


def follow(disk, seconds=10):
    return Nbd(uri('elm', f'follow/{disk}'), seconds)


def show(disk):
    return tw(f'disk show {disk}')


def image_of(disk, host):
    return next(copy['path'] for copy in show(disk)['copies'] if copy['host'] == host)


def fires(kind, **subject):
    return [alert for alert in tw('alerts') if alert['kind'] == kind and subject.items() <= alert.items()]


def stop(host, signal=9):
    agents[host]['p'].send_signal(signal)
    agents[host]['p'].wait()


def start(host):
    began = now()
    rig.agent(host)
    assert eventually(lambda: any(it['name'] == host and (it['last_report_seconds'] or 1e9) < now() - began - 0.2 for it in tw('host list')))


def busy(disk, host, standby=None):
    "A guest on a disk that has been written all over, and has its checksums."
    tw(f'disk create {disk} --size {SIZE} --host {host}')
    guest = Guest(disk, follow(disk))
    with guest.idle():
        for first in range(0, SECTORS, 1024):
            guest.ledger.write(guest.link, range(first, first + 1024))
        guest.ledger.flush(guest.link)
    if standby:
        tw(f'standby add {disk} --to {standby}')
        assert eventually(lambda: show(disk)['standby']['state'] == 'current')
    return guest


def keep_to_one_block(guest):
    "The guest goes on with the disk's first blocks only, and returns one that it leaves alone."
    guest.pick = lambda: range(FIRST, FIRST + 8)
    time.sleep(5)
    return draw.randrange(8, SECTORS // 8)


def can_read(disk, sector, count=1):
    try:
        return follow(disk).request('read', sector, count=count, seconds=40)
    except Failed:
        return None


def end(disk, *guests):
    for guest in guests:
        guest.stop(at_once=True)
        guest.link.close()
    command(f'disk delete {disk} --force')


@contextlib.contextmanager
def frail_host(disk, has_replayer=False, kind=None):
    host = f'frail-{disk}'
    device = drive.Drive(host, '320M', kind or draw.choice(('ext4', 'xfs')))
    systemd = has_replayer and units.of_agent(host)
    start(host)
    yield host, device, systemd
    if systemd:
        systemd.replayer.kill()
        systemd.replayer.wait()
    tw(f'host cordon {host}')  # It still counts as up for a moment, in which the next story could send a disk there.
    stop(host)
    drive.drives.remove(device)
    device.remove()
    os.remove(device.backing)


def fail_a_flush(device):
    hits, device['failing_flushes'] = device['hits'], 1
    assert eventually(lambda: device['hits'] > hits, 10), 'no flush has failed'


def keep_logs_and_clean():
    if os.environ.get('RIG_LOGS'):
        drive.sh(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS')
    drive.clean()
    rig.clean()
