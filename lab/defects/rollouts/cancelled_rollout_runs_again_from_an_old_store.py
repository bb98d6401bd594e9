#!/usr/bin/python3 -B
"""The store is copied while a rollout runs. The rollout is cancelled, and the store is later put back, as from a snapshot of etcd or of its file system. The rollout
runs again, and hands out hosts. Right: it waits for an operator. With `control`, `registry restore` puts the store back."""
from rigs.cluster import IS_CONTROL, agent, run, sh, start, started, tw, until, verdict


def stop(): started[-1].kill(); started[-1].wait()
agent('ash', size='100M'); agent('birch', size='100M'); start()
rollout = tw('rollout start --no-reboot --host ash --max-out 1')['id']; tw('registry backup backup.json')
stop(); sh('cp -a store old'); start()
tw(f'rollout cancel {rollout}'); tw('disk create db --host birch --size 4M')
stop(); sh('rm -r store')
if IS_CONTROL: tw('registry restore backup.json --store ./store')
else: sh('mv old store')
start(); tw(f'rollout show {rollout}')
verdict(until(lambda: run(f'rollout take {rollout} --host ash').returncode == 0, 15), 'a cancelled rollout has handed ash out', 'no host is handed out')
