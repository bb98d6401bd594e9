"""Two of a rollout's four hosts have been patched, and stay healthy. Only the control plane then has a fault, for longer than a host may be silent.

    killed     The leader is killed.            paused     It is stopped for 12 s.
    cut        It is cut off for 12 s.          etcd       Every member of etcd is stopped for 12 s.
    restart    There is no such fault, but each agent restarts.

With `alone`, there is one controller with a store of its own. Right: no host fails, and the rollout completes.
With `dead`, a patched host dies during the fault, and must be the only one to fail."""
import sys

from rigs.sites import *

seats = [Machine(name, 'controller') for name in ['one']] if 'alone' in sys.argv else [Machine(name, 'etcd controller') for name in ('one', 'two', 'three')]
fleet = [Machine(name, 'agent') for name in ('ash', 'birch', 'cedar', 'elm')]; start_all()
rollout = tw('rollout start --no-reboot --all --max-out 1')['id']
def shown(): return tw(f'rollout show {rollout}')
def having_state(state): return [it['name'] for it in shown()['hosts'] if it['state'] == state]
def patch_until(count):
    for name in having_state('ready') if len(having_state('done')) < count else []:
        tw(f'rollout take {rollout} --host {name}'); tw(f'rollout done {rollout} --host {name}'); until(lambda name=name: name in having_state('done'))
    return len(having_state('done')) >= count or having_state('failed')
def stop_for_a_while(processes):
    for it in processes: it.send_signal(signal.SIGSTOP)
    time.sleep(12)
    for it in processes: it.send_signal(signal.SIGCONT)

assert until(lambda: patch_until(2), 60) and not having_state('failed')
leader = next(it for it in seats if f'{it.ip}:' in tw('status')['leader']); others = [it for it in machines.values() if it is not leader]
dead = having_state('done')[:'dead' in sys.argv]
if 'cut' in sys.argv: cut(leader, *others)
for name in dead: machines[name].kill()
if 'cut' in sys.argv: time.sleep(12); heal(leader, *others)
if 'killed' in sys.argv: leader.kill('controller'); time.sleep(12); leader.start('controller')
if 'paused' in sys.argv: stop_for_a_while([leader.running['controller']])
if 'etcd' in sys.argv: stop_for_a_while([it.running['etcd'] for it in seats])
if 'restart' in sys.argv:
    for it in fleet: it.kill(); it.start()
hosts_up(*(it for it in fleet if it.name not in dead))
until(lambda: (patch_until(4), shown()['state'] != 'running')[1], 60)
state, failed = shown()['state'], having_state('failed')
verdict((state, failed) != ('halted' if dead else 'completed', dead), f'the rollout is {state}, and {failed} have failed', f'the rollout is {state}')
