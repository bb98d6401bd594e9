"""A VM on vhost-user is started before `upgrade finish`, when no run is recorded for it, and is paused. It is fenced by `disk attach --force`, after the
upgrade. The next guest on birch writes. The old VM, whose cache is now out of date, is then migrated to cedar and resumed, both while that guest runs
and once it is shut down. It must get errors. This needs the executable of `scripts/build-previous`.

    control   it was attached and paused after `upgrade finish`
    before    it was attached and paused before `upgrade finish`
    after     it was attached before `upgrade finish`, and paused after it"""
from common import *
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'exports'))
from vguest import Guest, OK
OLD, HOSTS = previous_binary(), ['ash', 'birch', 'cedar']
controller(binary=OLD)
for name in HOSTS: agent(name, '--reserve', '8M', binary=OLD)
hosts_up(*HOSTS)
kill(controllers[0]); controller()
for name in HOSTS: restart(name)
hosts_up(*HOSTS)
def boot(name):
    assert until(lambda: tw(f'disk create {name} --size 16M --host birch'), 30, 0.5)
    guest = Guest().connect(tw(f'disk attach {name} --host ash')['socket']); assert guest.write(1, 8192) == OK
    return guest
guests = {story: boot(story) for story in ('before', 'after')}
guests['before'].stop()
assert tw('upgrade status')['cluster_version'] == 9
assert until(lambda: run('upgrade finish').returncode == 0, 30, 0.5)
guests['control'] = boot('control')
guests['after'].stop(); guests['control'].stop()

revived = []
for story in 'control', 'before', 'after':
    new = Guest().connect(tw(f'disk attach {story} --host birch --force')['socket'])
    assert new.write(2, 8192) == OK and new.flush() == OK; old = guests[story]
    for origin in '--from ash', '':
        if not origin: new.stop(); new.quit(); assert until(lambda: not disk(story)['holder']['process'], 10)
        attached = run(f'disk attach {story} --host cedar --successor {origin}')
        if attached.returncode != 1: old.migrate(json.loads(attached.stdout)['socket']); run(f'disk handover {story} --to cedar {origin}')
    old.start(); status = old.write(3, 8192); block = conn('birch', story).pread(4096, 8192)[0]
    print(f'{story}: the fenced guest\'s write has status {status}, and the block holds {block}, where its successor wrote 2')
    if status == OK or block != 2: revived.append(story)
verdict(revived, f'a fenced guest from before the upgrade migrates, and overwrites its successor\'s flushed data: {revived}', 'the fenced guest stays fenced')
