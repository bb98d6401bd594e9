"""Five hosts each relocate a disk to their second drive, and each is stopped at another step. All then meet the same fault.
Every disk must go on, with all that was flushed before its relocation (P163). It needs a build with crash points.

    hang      the destination hangs
    dead      it refuses every write. With `revived` it then works again after a reboot, and has lost the last step's mark after all.
    retired   it is retired, unless that is refused
    kill      the agent is killed, and a write that was not flushed must survive too
    cut       the host loses power

With `spare`, a sixth host has no fault, and the disks may move there."""
from rigs.core_rig import *

STEPS = ['migration-before-rename', 'relocation-before-identity', 'relocation-before-commit', 'relocation-after-commit', 'relocation-before-unmarking']
FAULT = sys.argv[1]
hosts = {}
for number, step in enumerate(STEPS):
    os.mkdir(f'{ROOT}/{step}')
    hosts[step] = Host(f'host-{"abcde"[number]}', '--reserve 8M', more=['ext4'], env={'TIDEWATER_STALL_DIR': f'{ROOT}/{step}'})
if 'spare' in sys.argv:
    Host('host-f', '--reserve 8M')
start()
wanted = {}
for step, host in hosts.items():
    on_first_drive(host, f'disk create {step} --size 4M --host {host.name}')
    guest = host.connect(f'follow/{step}', 60)
    wanted[step] = fill(guest, 4)
    if FAULT == 'kill':
        guest.pwrite(b'u' * 4096, 0)
        wanted[step][:4096] = b'u' * 4096
    Path(ROOT, step, step).write_text('120000')
# Otherwise a disk may go on by moving to another host, just before the fault of that host takes its only copy.
for host in hosts.values():
    tw(f'host cordon {host.name}')
for host in hosts.values():
    tw(f'evacuate --host {host.name} --drive {host.dir}')
for step, host in hosts.items():
    await_(step, lambda step=step, host=host: f'stalling at {step}' in log(host.name))
    if FAULT == 'hang':
        host.more[0].drive['hung'] = 1
    elif FAULT == 'dead':
        host.more[0].drive['bad_end'] = 1 << 40
    elif FAULT == 'retired':
        say(step, 'retire-drive exits', run(f'host retire-drive {host.name} {drives(host)[1]["id"]}').returncode)
    else:
        host.kill() if FAULT == 'kill' else host.power_off()
        host.boot()
    Path(ROOT, step, step + '.end').touch()


def goes_on(step: str, host: Host) -> bool:
    guest = read_disk(host, f'follow/{step}', 5) == wanted[step] and host.connect(f'follow/{step}', 5)
    try:
        if guest:
            wait_for(guest, guest.aio_pwrite(bytes(wanted[step][:4096]), 0), 5)
        return bool(guest) and drive.flush(guest, 5)
    except (nbd.Error, TimeoutError):
        return False


end = time.time() + 90
failed = [step for step, host in hosts.items() if not until(lambda step=step, host=host: goes_on(step, host), end - time.time())]
if 'revived' in sys.argv and not failed:
    for step, host in hosts.items():
        run(f'host cordon {host.name} --drive {host.more[0].dir}')
        wanted[step] = fill(host.connect(f'follow/{step}'), 4)
        host.power_off(100)
        host.more[0].drive['bad_end'] = 0
        host.more[0].drive.mount()
        if step == STEPS[-1]:
            sh(f'rm -f {host.more[0].dir}/copies/*/arriving; sync -f {host.more[0].dir}')
        host.boot()
    failed = [step for step, host in hosts.items() if not until(lambda step=step, host=host: goes_on(step, host), 40)]
verdict(failed, f'the disk is down or wrong after a fault at {failed}. Alerts: {alerts()}', 'every disk goes on')
