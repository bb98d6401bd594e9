"""A guest on birch uses a disk on ash, through vhost-user-blk. The registry is restored from a backup that is older than any disk on ash,
and ash is paused for 15 s just then. After 5 s the controller tells birch that the disk does not exist, so the guest gets only errors
until it reboots. Nothing was deleted, lost or fenced, and the disk and its attachment are back once ash reports. The guest should only wait.

    control   the backup has the disk"""
from rigs.exports_rig import *

site = Site('ash', 'birch')
def back_up(): sh(f'{BIN} registry backup registry.json')
if not IS_CONTROL: back_up()
tw('disk create db --size 16M --host ash')
guest = vguest.Guest().connect(tw('disk attach db --host birch')['socket']); started.append(guest.process.child)
assert guest.write(1) == guest.flush() == vguest.OK
if IS_CONTROL: back_up()
site.end('controller'); sh(f'rm -r store && {BIN} registry restore registry.json --store {ROOT}/store')
site.daemons['ash'].send_signal(signal.SIGSTOP); site.start('controller')
request = guest.submit(vguest.WRITE, 4096, bytes(4096))
time.sleep(15); site.daemons['ash'].send_signal(signal.SIGCONT)
await_('the disk', lambda: run('disk show db').returncode == 0); time.sleep(5)
statuses = [guest.wait(request, 30), guest.write(2, seconds=30), guest.flush(30)]
story = f'{len(statuses) - statuses.count(vguest.OK)} of 3 requests failed, two of which were made after the disk was back. Its holder is {(show("db")["holder"] or {}).get("host")}'
verdict(statuses != [vguest.OK] * 3, story + ('. The agent logs "the disk has been deleted"' if 'the disk has been deleted' in site.log('birch') else ''), story)
