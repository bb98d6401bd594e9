"""A rollout sends a VM back and forth, and then leaves its own moves `ready` and held for ever. It never ends, gives no reason, and raises no `move_stuck` (P155, P160, P181, P194, P78).

A protected VM is on gum, and a rollout begins to take its standbys from cedar to another rack. That rack is cut off for ten seconds, and the operator promotes one of the standbys.
The rollout now gives up each destination of the VM at once, although nothing is wrong with those. It is stuck if it does so during a handoff to a standby.
That is a race, so gum is frozen for a second in that handoff unless `unhurried` is given, and there are several tries. With `control` the rack is not cut off."""
import urllib.request

from rigs.core_rig import *

for n, name in enumerate(('ash', 'birch', 'cedar', 'elm', 'fir', 'gum')): Host(name, '--uplink 200Mbit' * (name == 'gum'), size='200M', rack=f'r{n // 2}')
start(); gum = H['gum']
def active(): return json.load(urllib.request.urlopen('http://10.9.0.100:7400/v1/moves?active=true'))['items']
def attempt(vm):
    disks = root, data = f'{vm}-root', f'{vm}-data'
    for disk in disks: tw(f'disk create {disk} --size 16M --host gum --vm {vm}'); h = gum.connect(disk); fill(h, 12); h.shutdown()
    tw(f'vm protect {vm} --to cedar'); await_('the standbys', lambda: all(show(disk)['standby']['state'] == 'current' for disk in disks))
    tw('host cordon elm'); tw('host cordon fir')  # So that the new standbys go to the first rack.
    earlier, id = len(tw('move list')), tw('rollout start --host cedar --max-out 1 --no-reboot')['id']
    await_('the new standbys', lambda: show(data)['standby']['moving_to']); began = time.time()
    for name in () if IS_CONTROL else ('ash', 'birch'): sh(f'ip link set {name} nomaster')
    tw(f'standby promote {root}'); tw('host uncordon elm')
    if until(lambda: any((move['from'], move['to']) == ('elm', 'gum') for move in active()), 10, 0.003) and 'unhurried' not in sys.argv:
        gum.p.send_signal(signal.SIGSTOP); time.sleep(1.2); gum.p.send_signal(signal.SIGCONT)
    time.sleep(max(2, began + 10 - time.time()))
    for name in 'ash', 'birch': sh(f'ip link set {name} master switch')
    def turn(): return tw(f'rollout show {id}')['hosts'][0]
    is_ready = until(lambda: turn()['state'] == 'ready', 75); say([(move['disk'], move['from'], move['to'], move['state']) for move in tw('move list')[earlier:]])
    held = [(move['disk'], move['to'], move['state'], move['waiting']) for move in active()]
    if not is_ready: verdict(True, f'75 s after the fault cedar is {turn()["state"]}, blocked by {turn()["blocked_by"]}, with the moves {held} and the alerts {alerts()}', '')
    tw(f'rollout take {id} --host cedar'); tw(f'rollout done {id} --host cedar'); tw(f'rollout show {id} --wait')
    for disk in disks: tw(f'disk delete {disk} --force')
    time.sleep(2)
for n in range(6):
    if time.time() < T0 + 80: attempt(f'web{n}')
verdict(False, '', 'each rollout has emptied cedar')
