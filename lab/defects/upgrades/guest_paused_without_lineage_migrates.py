"""A VM on ash whose vhost-user guest the previous release has served is fenced by `disk attach --force`, after the upgrade.
Its successor on birch writes, and is shut down. The old VM, whose cache is now out of date, is then migrated to cedar and resumed, with a handover if
its script gets that far. It must not write. This needs the executable of `scripts/build-previous`.

    control   it was attached and paused after `upgrade finish`
    old       it was attached and paused under the previous release
    before    it was attached and paused under this one, before `upgrade finish`
    after     it was attached before `upgrade finish`, and paused after it

A guest of the previous release that nobody has fenced must be able to migrate."""
from rigs.upgrades import *
from rigs.vguest import Guest, OK
OLD, HOSTS = previous_binary(), ['ash', 'birch', 'cedar']
controller(binary=OLD)
for name in HOSTS: agent(name, '--reserve', '8M', binary=OLD)
hosts_up(*HOSTS)
def boot(name):
    assert until(lambda: tw(f'disk create {name} --size 16M --host birch'), 30, 0.5)
    guest = Guest().connect(tw(f'disk attach {name} --host ash')['socket']); assert guest.write(1, 8192) == OK
    return guest
guests = {story: boot(story) for story in ('old', 'sound')}
guests['old'].stop(); guests['sound'].stop()
kill(controllers[0]); controller()
for name in HOSTS: restart(name)
hosts_up(*HOSTS)
guests['sound'].close(); assert until(lambda: 'started' in log('ash') and disk('sound')['serving'], 30, 0.2)
guests['sound'].connect(guests['sound'].path, start=False)
guests |= {story: boot(story) for story in ('before', 'after')}
guests['before'].stop()
assert tw('upgrade status')['cluster_version'] == 12
assert until(lambda: run('upgrade finish').returncode == 0, 30, 0.5)
guests['control'] = boot('control')
guests['after'].stop(); guests['control'].stop()

def migrate(story):
    "Returns the status of the guest's write on cedar, or 'refused'."
    attached = run(f'disk attach {story} --host cedar --successor')
    if attached.returncode == 1: return 'refused'
    guest = guests[story].migrate(json.loads(attached.stdout)['socket'])
    run(f'disk handover {story} --to cedar')
    return guest.write(3, 8192)
revived = []
for story in 'control', 'old', 'before', 'after':
    new = Guest().connect(tw(f'disk attach {story} --host birch --force')['socket'])
    assert new.write(2, 8192) == OK and new.flush() == OK; new.stop(); new.close()
    status = migrate(story); block = conn('birch', story).pread(4096, 8192)[0]
    print(f'{story}: after the migration the fenced guest\'s write has status {status}, and the block holds {block}, where its successor wrote 2')
    if status == OK or block != 2: revived.append(story)
status = migrate('sound')
if status != OK: verdict(True, f'a guest that was paused under the previous release cannot migrate: {status}', '')
verdict(revived, f'a fenced guest that was paused before the upgrade migrates, and overwrites its successor\'s flushed data: {revived}', 'the fenced guest stays fenced')
