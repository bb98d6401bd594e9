"""A guest on cedar uses `follow/db` without an attachment, and is idle while the disk moves from ash to birch. Five seconds after the move has
completed, the controller is killed. All hosts are up. Guests run on while every controller is down, so the guest's next write must be answered
within 20 s. As a control, a guest of another disk has written once since its own move."""
from rigs.hosts import *
ctl, ash, birch, cedar = Host('ctl', 'controller'), Host('ash'), Host('birch'), Host('cedar')
start_all(); guests = {}
for disk in 'db', 'control':
    tw(f'disk create {disk} --size 8M --host ash'); guests[disk] = cedar.connect(f'follow/{disk}')
    assert finish(guests[disk], send(guests[disk], OLD, 0), 5); tw(f'move start {disk} --to birch --wait')
assert finish(guests['control'], send(guests['control'], OLD, 0), 5)
time.sleep(5); ctl.kill(); time.sleep(1)
assert finish(guests['control'], send(guests['control'], NEW, 0), 5), 'the control hangs too'
cookie = send(guests['db'], NEW, 0); was_answered = finish(guests['db'], cookie, 20)
if not was_answered: ctl.start(); print('answered once the controller was back:', finish(guests['db'], cookie, 30))
verdict(not was_answered, 'with only the controller down, a guest\'s write got no answer for 20 s', 'the guest kept running')
