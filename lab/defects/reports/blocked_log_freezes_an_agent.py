"""The program that reads an agent's log has stopped, and the pipe is full. The agent writes its log with blocking calls, so the next line
stops the thread that logs it. Here the sync standby of one disk dies. Its guest hangs until the pipe is read, and the whole host is shown as down.
Right: lines are dropped or queued, the host goes on reporting, and the guest waits about 0.7 s."""
from rigs.hosts_rig import *

reader, writer = os.pipe()
agent('a', log=writer); agent('b'); start(); create('db', 'a'); protect('db', 'b')
guest = Guest(follow('db', 'a')); time.sleep(2)
if not IS_CONTROL:
    # These bytes stand for the agent's earlier lines. The descriptor is a new one, so the agent's own stays blocking.
    filler = os.open(f'/proc/self/fd/{writer}', os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True: os.write(filler, b'\n')
    except BlockingIOError: pass
stop('b', signal.SIGKILL); time.sleep(35)
is_up = next(it['up'] for it in tw('host list') if it['name'] == 'a')
verdict(not is_up or max(guest.worst, guest.waiting()) > 15, f'a is shown as {"up" if is_up else "down"}, and its guest has {guest}', str(guest))
