"""A member of etcd is lost, and is replaced as the runbook says, by a machine with another address. When a second member dies later, etcd has a
majority and accepts writes, but the controller refuses every request for as long as that member is away (P78).

    control   the controller is restarted with the new list of members in its --store"""
import os, sys
from rigs.sites import *

ash, birch, cedar = (Machine(name, 'etcd') for name in ('ash', 'birch', 'cedar')); dogwood, ctl = Machine('dogwood', ''), Machine('ctl', 'controller agent')
def etcdctl(member, line): return sp.run(f'etcdctl --endpoints {member.ip}:2379 --dial-timeout 1s {line}'.split(), env=ENV, capture_output=True, text=True)
def does(member, line): return etcdctl(member, line).returncode == 0
def accepts_changes(): return run('rack set rctl --uplink 1Gbit').returncode == 0
start_all(); lost = json.loads(etcdctl(cedar, 'endpoint status -w json').stdout)[0]['Status']['header']['member_id']
cedar.kill(); cedar.roles = []
assert until(lambda: does(ash, f'member remove {lost:x}'))
assert until(lambda: does(ash, f'member add dogwood --peer-urls http://{dogwood.ip}:2380'))
dogwood.roles = ['etcd']; dogwood.command = lambda role: [*Machine.command(dogwood, role), '--initial-cluster-state', 'existing']; dogwood.start()
assert until(lambda: does(dogwood, 'put story 1'))
if 'control' in sys.argv: ctl.kill('controller'); ctl.start('controller')
assert until(accepts_changes, 60); time.sleep(5); print('alerts after the replacement:', [alert['message'] for alert in tw('alerts')])

birch.kill(); assert until(lambda: does(ash, 'put story 2'))
verdict(not until(accepts_changes, 30), 'etcd has a majority and accepts writes, but the controller accepts no change', 'the controller accepts changes')
