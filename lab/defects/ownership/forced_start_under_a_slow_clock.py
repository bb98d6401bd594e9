"""A disk is forced to start on ash after the registry was lost, which raises its epoch to the time of day. Later ash goes down, the registry is lost
again, and the disk is forced to start on birch while the controller's clock is an hour slow. Its epoch is then below that of ash's copy.

When ash returns, birch must go on serving its flushed write, ash must not serve, and ash's copy must be kept. With `same`, the clock stands still, so both
get the same epoch. With `cold`, the registry restarts as ash returns, and with `cold lost` it is lost a third time.
The disk may then wait for the operator's choice. With `alone`, it is lost a third time while birch is down, and ash must not serve by itself.
With `control`, the clock is right. Needs libfaketime."""
import sys

from rigs.sites import *

ctl, ash, birch = Machine('ctl', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent')
start_all(); create(ash); protect(birch, '')
def force_start(host, clock, value):
    for machine in machines.values(): machine.kill()
    faked = ['env', f'LD_PRELOAD={glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]}', f'FAKETIME={clock}', 'FAKETIME_DONT_FAKE_MONOTONIC=1', 'FAKETIME_FORCE_MONOTONIC_FIX=0']
    shutil.rmtree(f'{ctl.dir}/store'); ctl.command = lambda role: faked + Machine.command(ctl, role); ctl.start(); host.start()
    assert until(lambda: tw(f'disk force-start db --use {host.name}'), 40), tw('alerts')
    assert until(lambda: host.write(value)); print(copies())
still = time.strftime('%Y-%m-%d %H:%M:%S', time.localtime(time.time() + 60)) if 'same' in sys.argv else None
force_start(ash, still or '+2h', NEW); force_start(birch, still or ('+2h' if 'control' in sys.argv else '+1h'), OTHER)
if 'alone' in sys.argv:
    ctl.kill(); birch.kill(); shutil.rmtree(f'{ctl.dir}/store'); ctl.start(); ash.start(); hosts_up(ash)
    assert until(lambda: ash.read() is not None or 'disk_waiting' in alerts(), 60)
    verdict(until(lambda: ash.read() == NEW, 10), f'the disk gives {NEW} for {OTHER}, and no operator has chosen that', 'the disk waits')
if 'cold' in sys.argv: ctl.kill(); shutil.rmtree(f'{ctl.dir}/store') if 'lost' in sys.argv else None; ash.start(); time.sleep(1); ctl.start()
else: ash.start()
hosts_up(ash, birch); time.sleep(15); print(copies(), tw('alerts'))
if 'lost' in sys.argv and 'disk_waiting' in alerts() and ash.read() is None: tw('disk force-start db --use birch'); time.sleep(5)
read, roles = birch.read(export='follow/db'), {host: role for host, role, _ in copies()}
verdict(read != OTHER or roles != {'ash': 'stale', 'birch': 'owner'} or 'copy_kept' not in alerts(), f'the disk gives {read} for {OTHER}, and has the copies {copies()}', "birch serves, and ash's copy is kept")
