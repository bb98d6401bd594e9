"""A slow move has `--give-up 8s`. Its source is cut off from the controller for 14 s, while it goes on copying to its destination.
Later another move's destination is full for 14 s, while both hosts reach each other and the controller.
A move may fail only after that time without its peer, and a move to a full host carries on when there is room. So neither may have failed."""
from rigs.hosts import *
ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
start_all()
def received(): return int(open(f'/proc/{birch.running["agent"].pid}/net/dev').read().split('eth0:')[1].split()[0])
def story(disk, begin, end):
    tw(f'disk create {disk} --size 32M --host ash'); guest = ash.connect(disk); guest.pwrite(os.urandom(32 << 20), 0); guest.flush()
    move = tw(f'move start {disk} --to birch --limit 1MB --give-up 8s')['id']; time.sleep(2)
    begin(); before = received(); time.sleep(6); arrived = received() - before; time.sleep(8); end(); time.sleep(3)
    shown = tw(f'move show {move}'); run(f'move abort {move}')
    print(f'{disk}: {arrived / 1e6:.1f} MB reached birch in the first 6 s of the fault. The move is {shown["state"]}: {shown["error"]}')
    return shown['state'] == 'failed'
failed = [what for what, has_failed in (('a source that reached no controller', story('one', lambda: ash.drop(ctl), ash.reconnect)),
                                        ('a full destination', story('two', birch.fill, birch.make_room))) if has_failed]
verdict(failed, f'a move failed for lack of contact between hosts that were in touch, after {" and after ".join(failed)}', 'both moves went on')
