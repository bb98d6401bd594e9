"""For ten seconds the agent can start no thread, as when its user or its cgroup has reached a limit on tasks. Its threads for blocking calls end after
a short time without work, so it soon needs a new one, panics and aborts. Every guest of the host loses its connection.
Right: the work waits or fails, and the agent lives."""
from rigs.hosts_rig import *

user = 61000 + os.getpid() % 500
as_user = f'setpriv --reuid {user} --regid {user} --clear-groups --pdeathsig KILL'
os.chmod(ROOT, 0o777)
owner = agent('a', prefix=as_user); agent('b'); start(); create('db', 'a'); protect('db', 'b', '')
guest = Guest(follow('db', 'a'), pause=1); time.sleep(3)
limit = sh(f'{as_user} prlimit --pid {owner.pid} --nproc --noheadings -o SOFT').said
if not IS_CONTROL: sh(f'{as_user} prlimit --pid {owner.pid} --nproc=1:')
time.sleep(10)
sh(f'{as_user} prlimit --pid {owner.pid} --nproc={limit}:', False)
count = guest.count; until(lambda: guest.count > count + 2 or owner.poll() is not None, 30)
verdict(owner.poll() is not None or guest.count <= count + 2, f'the agent ended with {owner.poll()}: {sh("grep -h -A1 panicked a.log", False).said}. Its guest: {guest}', str(guest))
