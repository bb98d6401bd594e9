"""The joins of a new cluster's second and third machine fail, because their /etc/default/etcd has other settings. That is checked only after the token has been
redeemed, as is a missing etcd-server. The operator mends it after the tokens have expired, and makes new ones with `--replace`, as the refusal advises.

Both joins exit 0. But a name that has had a certificate gets `ETCD_INITIAL_CLUSTER_STATE=existing`, and such a member cannot start while etcd has never had a quorum.
So the cluster never gets a registry, and no further `join` changes that setting (P120). With `control`, the first tokens are still valid."""
from rigs.setup_rig import *

ash, *others = [Machine(it) for it in ('ash', 'birch', 'cedar')]
ash.tw(f'init {" ".join(f"{it.name}={it.ip}" for it in machines.values())} --rack north --accept-shared-drive'); ash.boot()
def attempt(machine, token): return machine.say(f'tidewater join {token} --rack south --accept-shared-drive').returncode == 0
for it in others:
    token = ash.tw(f'token create {it.name} --valid-for {"1h" if CONTROL else "8s"}')['token']
    it.do('echo ETCD_NAME=other >/etc/default/etcd'); assert not attempt(it, token)
    time.sleep(8); it.do(': >/etc/default/etcd')
    if not attempt(it, token):
        flag = '--replace' if ash.say(f'tidewater token create {it.name}').returncode else ''
        assert attempt(it, ash.tw(f'token create {it.name} {flag}')['token'])
    it.boot()
def has_formed():
    for it in others:
        if it.units['etcd'].poll() is not None: it.start('etcd')
    return len(ash.tw('host list', 15)) == 3
verdict(not until(has_formed, 40, 1), 'every machine has joined, and the cluster has no registry', 'the cluster works')
