"""Two machines are set up at once, and each runs `archive init` with a key file that does not exist yet. One's write is slow. The other's command ends, and it pushes a disk.
The slow write then replaces the archive's header. Both commands have exited 0, and neither key restores the point.

P84: exit 0 means done, also with two operators at once. With `control`, the second `init` begins after the push."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); s3 = S3(); tw('disk create db --size 8M'); put(ash, 'db', b'data' * 1024)
first, second = (f's3://vault/prod --key {ROOT}/{it}' for it in ('first', 'second')); held, released = threading.Event(), threading.Event()
def instead(verb, *_):
    if verb == 'PUT' and not held.is_set(): held.set(); released.wait(25)
def slow_init(): return spawn([BIN, 'archive', 'init', *second.split()], 'second')
if not IS_CONTROL: s3.instead = instead; slow = slow_init(); assert held.wait(20)
is_pushed = not tell(f'archive init {first}').returncode and not tell(f'archive push {first} db').returncode
if IS_CONTROL: slow = slow_init()
released.set(); say('the other init exits', slow.wait(60))
is_lost = is_pushed and all(tell(f'archive restore {it} db --as back').returncode for it in (first, second))
verdict(is_lost, f'a point was pushed, the second `init` exits {slow.returncode}, and neither key restores it', 'what was pushed is restored')
