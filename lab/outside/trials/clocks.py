"""Each daemon's wall clock jumps by minutes or years, forwards and backwards, while VMs are moved, evacuated, promoted and made anew."""
from common import *
import glob; from rigs import rig
from rigs.rig import BIN, ENV, IP, ROOT, agents, tw, uri

command, HOSTS, daemons = commander(BIN, ENV), ['ash', 'birch', 'cedar'], {}
def set_clock(name, offset):
    with open(f'{ROOT}/{name}.next', 'w') as file: file.write(f'{offset:+}')
    os.rename(f'{ROOT}/{name}.next', f'{ROOT}/{name}.clock')

def start(name):
    faked = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=f'{ROOT}/{name}.clock', NO_FAKE_STAT='1',
                 FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
    ENV.update(faked)
    if name == 'ctl': daemons[name] = rig.spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl'], name)
    else: rig.agent(name); daemons[name] = agents[name]['p']
    for variable in faked: del ENV[variable]

def jump(controller=None):
    for name in daemons: set_clock(name, controller if name == 'ctl' and controller is not None else draw.choice((-1, 1)) * draw.choice((0, 90, 1200, 40_000, 90_000_000)))
    say('the clocks are', {name: open(f'{ROOT}/{name}.clock').read() for name in daemons}); time.sleep(1.5)

def are_all_up(): return sum(host['up'] for host in tw('host list')) == 4
for name in 'ctl', *HOSTS, 'elm': set_clock(name, 0); start(name)
assert eventually(are_all_up); tw('host cordon elm')
def follow(disk): return Nbd(uri('elm', f'follow/{disk}'))
def show(disk): return tw(f'disk show {disk}')
def busy(disk, host, options=''): tw(f'disk create {disk} --size {SIZE} --host {host} {options}'); return Guest(disk, follow(disk), (1, 3, 10))
def end(*guests):
    for guest in guests:
        if judge((10, 26), guest.goes_on(), lambda: f'{guest.name} has {guest.error or "no answer"}'): guest.audit((1, 3, 10))
        guest.end(); tw(f'disk delete {guest.name} --force')

def vm_returns(vm):
    home = draw.choice(HOSTS); guests = [busy(f'{vm}-{part}', home, f'--vm {vm}') for part in ('root', 'data')]
    def owners(): return {show(guest.name)['owner'] for guest in guests}
    jump(controller=0)
    judge((10, 28, 109), command(f'evacuate --host {home} --wait').code == 0 and len(owners()) == 1 and home not in owners(), lambda: f'after the evacuation of {home} the VM is on {owners()}')
    tw(f'host uncordon {home}'); jump(controller=draw.choice((-600, -90_000_000)))
    answer = command(f'vm move {vm} --to {home} --wait')
    judge((10, 109), answer.code == 0 and owners() == {home}, lambda: f'`vm move --to {home} --wait` exited {answer.code}, and the disks are on {owners()}')
    end(*guests)

def held_move_waits(disk):
    source, target = draw.sample(HOSTS, 2); guest = busy(disk, source)
    move = tw(f'move start {disk} --to {target} --hold')['id']; jump(); jump(controller=90_000_000)
    judge((10, 20, 21), eventually(lambda: tw(f'move show {move}')['state'] == 'ready', 10), lambda: tw(f'move show {move}'))
    judge((10, 18), command(f'move complete {move} --wait').code == 0 and show(disk)['owner'] == target, 'the move did not complete'); end(guest)

def owner_falls_silent(disk):
    owner, standby = draw.sample(HOSTS, 2); guest = busy(disk, owner); tw(f'standby add {disk} --sync --to {standby}')
    assert eventually(lambda: show(disk)['standby']['can_promote'])
    old = Nbd(uri(owner, disk)); daemons[owner].send_signal(19); since = now(); jump(); time.sleep(max(0, since + 7.5 - now()))
    judge((10, 40), any(alert['kind'] == 'standby_lag' and alert['disk'] == disk for alert in tw('alerts')), 'no alert, 7.5 s after the owner fell silent')
    judge((10, 46), command(f'standby promote {disk}').code == 0, 'the standby could not be promoted')
    daemons[owner].send_signal(18); judge((10, 11), not can_write(old), 'the old owner took a write')
    guest.end(); guest.ledger.check((1, 10), read_whole(follow(disk)), 'the promoted disk', only_flushed=True); assert eventually(are_all_up); tw(f'disk delete {disk} --force')

def name_is_used_again(disk):
    "The registry then goes back to when the first disk of that name existed, and so does that disk's host."
    first, second = draw.sample(HOSTS, 2); jump(controller=0); guest = busy(disk, first); guest.goes_on(); guest.end()
    def stop():
        for name in 'ctl', first: daemons[name].terminate(); daemons[name].wait()
    def resume(): start('ctl'); start(first); assert eventually(are_all_up)
    stop(); sp.run(f'mkdir {ROOT}/old; cp -a {ROOT}/ctl {ROOT}/{first} {ROOT}/old', shell=True, check=True); resume()
    assert eventually(lambda: show(disk)['serving'] and command(f'disk delete {disk} --force').code == 0); jump(controller=-1200)
    guest = busy(disk, second); guest.goes_on(); guest.end(); time.sleep(1)
    stop(); sp.run(f'rm -r {ROOT}/ctl {ROOT}/{first}; mv {ROOT}/old/* {ROOT}; rmdir {ROOT}/old', shell=True, check=True); resume()
    eventually(lambda: sum(d['serving'] for d in tw('disk list')) == 2, 8); time.sleep(1)
    if image := eventually(lambda: read_whole(follow(disk)), 5): guest.ledger.check((10, 82), image, 'the disk that has the name', only_flushed=True)
    for left in tw('disk list'): eventually(lambda: command(f'disk delete {left["name"]} --force').code == 0)

def keep_logs_and_clean():
    if os.environ.get('RIG_LOGS'): sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS', shell=True)
    rig.clean()

play([vm_returns, held_move_waits, owner_falls_silent, name_is_used_again], keep_logs_and_clean)
