"""Failovers that accept a loss for a protected VM, each beside one more fault."""
import concurrent.futures
import shutil
from pathlib import Path

from _counter import *


def changed_blocks(export, since):
    extents = json.loads(sp.run(['nbdinfo', '--json', f'--map=qemu:dirty-bitmap:{since}', export], capture_output=True, timeout=20, check=True).stdout)
    return [slice(it['offset'], it['offset'] + it['length']) for it in extents if it['type']]


def protected_vm_loses_its_host(vm, is_halfway=False):
    "The last disk's standby mostly falls far behind, so that the others must go back. A growth and a snapshot are then newer than the common point."
    stalls = Path(ROOT, f'{vm}.stalls')
    stalls.mkdir()
    rig.more_env[f'frail-{vm}b'] = {'TIDEWATER_STALL_DIR': str(stalls)}
    with frail_host(f'{vm}a') as (owner, owners_device, _), frail_host(f'{vm}b') as (standby, device, _):
        disks = [f'{vm}-{n}' for n in range(3)]
        for disk in disks:
            tw(f'disk create {disk} --size 64M --host {owner} --vm {vm}')
        tw(f'vm protect {vm} --to {standby}')
        guest = Counter(disks)
        assert eventually(lambda: all(show(disk)['standby']['state'] == 'current' for disk in disks)) and guest.goes_on(30)
        tw(f'registry backup {ROOT}/{vm}.json')
        time.sleep(2)
        base = {it['disk']: read_whole(Nbd(it['uri'])) for it in tw(f'backup begin --vm {vm} --name base')['disks']}
        tw(f'backup end --vm {vm} --name base')
        if is_behind := draw.random() < 0.8 or is_halfway:
            stop(standby)
            link = follow(disks[-1])
            for first in range(SECTORS, 16 * SECTORS, 2048):
                link.request('write', first, draw.randbytes(2048 * SECTOR))
            link.close()
            drive.sh('tc qdisc add dev lo root tbf rate 40mbit burst 256kb latency 20ms')
            start(standby)
            if draw.random() < 0.5:
                tw(f'disk resize {disks[0]} --size 65M')
        snapshot = {it['uri'].split('/', 3)[3]: read_whole(Nbd(it['uri'])) for it in tw(f'snapshot create {disks[0]} --name last')['disks']}
        device['delay_micros'] = draw.choice((0, 2000))
        time.sleep(draw.uniform(0, 1))
        owners_device.cut_power(agents[owner]['p'])
        guest.end()
        if is_behind:
            drive.sh('tc qdisc del dev lo root')
        plan = eventually(lambda: (it := command(f'failover --host {owner} --accept-loss 10m --dry-run')).code == 0 and it.value['losses'] and it.value, 20)
        fault = draw.choice(('none', 'kill', 'cut', 'cut', 'controller', 'restore', 'return'))
        if is_halfway:
            fault = 'restore'
            (stalls / 'standby-before-rewind').write_text('60000')
        say('fault:', fault)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            order = pool.submit(command, f'failover --host {owner} --accept-loss 10m')
            eventually(lambda: order.done() or show(disks[0])['owner'] == standby, 10)
            time.sleep(draw.uniform(0, 0.3))
            assert not is_halfway or eventually(lambda: rig.log(standby).count('has gone back') == len(disks) - 1)
            beside_the_failover(fault, vm, (owner, owners_device), (standby, device))
            (stalls / 'standby-before-rewind.end').touch()
            code = order.result().code
        device['delay_micros'] = 0
        judge(240, code == 0 or fault != 'none', 'an accepted loss was refused')
        if fault not in ('return', 'restore'):
            judge(240, eventually(lambda: command(f'failover --host {owner} --accept-loss 10m').code == 0), f'the failover does not end after the fault {fault}')
        else:
            start_by_hand(vm, disks, (owner, owners_device) if fault == 'restore' else None)
        images = [eventually(lambda disk=disk: can_read(disk, 0, SECTORS), 40) for disk in disks]
        if judge(78, all(images), lambda: f'the VM is not served after the fault {fault}: {tw("alerts")}'):
            numbers = [number_of(image) for image in images]
            say('the disks have the writes', numbers, 'of', guest.number)
            judge((47, 240), is_one_instant(numbers), f'after the fault {fault}, the disks have the writes {numbers}')
            if all(show(disk)['owner'] == owner for disk in disks):
                judge(1, all((it or 0) >= guest.number for it in numbers), f'the old owner has only the writes {numbers} of {guest.number} that were flushed')
            if is_behind and numbers[-1] and show(disks[0])['owner'] == standby:
                noise = can_read(disks[-1], SECTORS, 2048)
                say('it has gone back by', guest.number - numbers[-1], 'writes, and', 'has' if any(noise) else 'lacks', 'the bulk')
            shown = max((seconds_of(it['point_taken_at']) for it in plan['losses'] if it.get('point_taken_at')), default=0) if plan else 0
            due = max((number for number, at in guest.flushed_at.items() if at < shown - 0.01), default=0)
            judge(240, (numbers[-1] or 0) >= due, f'the dry run had promised write {due}, and the disks have {numbers}')
            for export, image in snapshot.items():
                judge(270, eventually(lambda export=export: read_whole(Nbd(uri(standby, export))), 1) in (None, image), 'a snapshot has changed with the failover')
            for part in (command(f'backup begin --vm {vm} --name next --since base').value or {}).get('disks', ()):
                restored, image = bytearray(base[part['disk']]), read_whole(Nbd(part['uri']))
                for changed in (it for it in changed_blocks(part['uri'], 'base') if it.start < len(image)):
                    restored[changed] = image[changed]
                judge((71, 103), restored == image, 'an incremental backup after the failover restores other data')
            guest = Counter(disks, max(0, (numbers[-1] or 0) - 1))
            assert guest.goes_on()
            guest.end()
            device.cut_power(agents[standby]['p'])
            device.mount()
            start(standby)
            found = [number_of(eventually(lambda disk=disk: can_read(disk, 0, SECTORS), 40) or bytes(SECTOR)) for disk in disks]
            judge(1, is_one_instant(found) and found[-1] >= guest.number, f'after one more power cut, the disks have the writes {found} of {guest.number}')
        if agents[owner]['p'].poll() is not None:
            owners_device.mount()
            start(owner)
        for disk in disks:
            end(disk)


def registry_is_restored_halfway(vm):
    "All standbys but one have gone back, so no disk has been claimed. The old owner then returns, and is started."
    protected_vm_loses_its_host(vm, is_halfway=True)


def beside_the_failover(fault, vm, owner, standby):
    if fault == 'kill':
        stop(standby[0])
        start(standby[0])
    elif fault == 'cut':
        standby[1].cut_power(agents[standby[0]]['p'], draw.choice((0, 50, 90)))
        standby[1].mount()
        start(standby[0])
    elif fault == 'return':
        owner[1].mount()
        start(owner[0])
    elif fault in ('controller', 'restore'):
        controller = next(it for it in rig.procs if 'controller' in it.args and it.poll() is None)
        controller.kill()
        controller.wait()
        if fault == 'restore':
            shutil.rmtree(f'{ROOT}/ctl')
            tw(f'registry restore {ROOT}/{vm}.json --store {ROOT}/ctl')
        rig.spawn(controller.args, 'ctl')


def start_by_hand(vm, disks, dead):
    "The old owner's host returns, and the operator gives the commands that the alerts name."
    if dead:
        dead[1].mount()
        start(dead[0])
    for _ in range(2):  # The dead hosts of earlier stories may have to be waived first.
        time.sleep(3)
        for alert in eventually(lambda: [tw('alerts')])[0]:
            if alert['kind'] == 'disk_waiting' and alert['disk'] in disks and alert.get('command'):
                say(vm, alert['message'])
                command(alert['command'].removeprefix('tidewater '))


play([protected_vm_loses_its_host, registry_is_restored_halfway], keep_logs_and_clean)
