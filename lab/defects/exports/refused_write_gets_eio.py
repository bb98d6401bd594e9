"""A disk is attached elsewhere, so every write through a plain export must get EPERM. One that an agent is forwarding gets EIO instead.

    restart    The owner's agent is killed before it has answered.
    handoff    The disk is handed over again and again. The drill of fences has seen EIO at a handoff, but this case has not shown it yet."""
from rigs.hosts_rig import *

for name in 'abcd': agent(name)
start(); create('db', 'a'); tw('disk attach db --host d')
link = connect(follow('db', 'b')); answers = []
def write():
    try: link.pwrite(bytes([1]) * 4096, 0); answers.append('success')
    except nbd.Error as error: answers.append(error.errno)
def write_until_done():
    while not is_done: write()

link.pread(4096, 0); write()
if answers != ['EPERM']: cannot(f'the first write has ended with {answers}')
is_done = False
writer = threading.Thread(target=write_until_done, daemon=True); writer.start()
if 'restart' in sys.argv: agents['a'].send_signal(signal.SIGSTOP); time.sleep(0.5); stop('a', signal.SIGKILL); agent('a')
else:
    for host in 'ca' * 5: tw(f'move start db --to {host} --wait')
is_done = True; writer.join(30)
if writer.is_alive(): cannot('a write has no answer')
verdict(set(answers) != {'EPERM'}, f'{len(answers)} writes have ended with {set(answers)}', f'all {len(answers)} writes were refused')
