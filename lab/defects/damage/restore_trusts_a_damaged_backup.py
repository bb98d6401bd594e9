"""A backup is read from a standby with a damaged block. `disk verify --repair` finds and mends that, after which the next backup must be a full one. But only the
registry knows so. Once it is restored, the next backup marks nothing, and the chain keeps the damaged block for good. With `control`, the controller only restarts."""
from rigs.operator_rig import *
def take(name, since=''):
    export = tw(f'backup begin db --name {name}' + (since and f' --since {since}'))['disks'][0]; h = nbd.NBD(); h.connect_uri(export['uri']); data = read_all(h); h.shutdown()
    tw(f'backup end db --name {name}'); return export, data
begin('ash', 'birch'); tw('disk create db --size 4M --host ash'); put('db', b'1' * (4 << 20)); protect('db', 'birch'); time.sleep(3)
damage_unnoticed(image('birch'), 0)
_, monday = take('monday'); assert monday[:1] != b'1'; backup = back_up()
assert run('disk verify db --repair').returncode == 1; tw('disk verify db')
stop_controller() if CONTROL else restore(backup)
start_controller(); hosts_up('ash', 'birch'); current('db')
export, tuesday = take('tuesday', 'monday'); print(export, 'the two differ:', monday != tuesday, alerts())
verdict(export['changed_bytes'] == 0 and monday != tuesday, 'an incremental backup leaves out a block that was found damaged in its base', 'every block is marked')
