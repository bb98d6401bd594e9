"""A host's agent freezes just as a restore sends its final flush. The command waits for ever, although it gives a host 60 s at every other
step, and neither SIGINT nor SIGTERM ends it. A filter delays that one request, so that the freeze comes at its moment.

P86: every command ends. With `control`, the agent freezes before the first write instead, and SIGINT ends the command."""
from rigs.archive_rig import *

ash = Host('ash'); start(); place = new_archive()
tw('disk create db --size 8M'); put(ash, 'db', os.urandom(8 * MIB)); tw(f'archive push {place} db')
# An NBD request begins with its magic number, its flags and its type. TCP's header has 32 bytes here.
ash.sh(f'nft add rule ip f i tcp dport 7600 @th,256,64 0x256095130000000{1 if IS_CONTROL else 3} counter drop')
restore = begin(f'archive restore {place} db --as new')
await_('the request', lambda: 'packets 0 ' not in ash.sh('nft list chain ip f i'))
ash.p.send_signal(signal.SIGSTOP); ash.mend()
if not IS_CONTROL: until(lambda: restore.poll() is not None, 120); say('after the wait, the exit is', restore.poll())
for it in signal.SIGINT, signal.SIGTERM:
    restore.send_signal(it); until(lambda: restore.poll() is not None, 15); say('after', it.name, 'the exit is', restore.poll())
verdict(restore.poll() is None, 'the restore has not ended after 150 s, a SIGINT and a SIGTERM', 'the restore has ended')
