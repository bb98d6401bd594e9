"""The machine with the controller and ash is lost, and both come back from their backups. The registry's backup was taken while the disk was
being created, and that of ash a little later. The disk has since moved to birch, which cannot reach that machine. A registry that has started
cold must wait for every host if the owner has rebooted. But a record with no epoch doubts no owner, so ash serves old data at once, and both
hosts acknowledge writes. With `control`, the registry's backup is taken just after the creation, and the disk waits."""
import os, sys
from rigs.sites import *
ash, birch = Machine('ash', 'controller agent'), Machine('birch', 'agent')
start_all(); backup = f'{ROOT}/registry.json'
ash.running['agent'].send_signal(signal.SIGSTOP)
creating = sp.Popen([BIN, *'disk create db --size 16M --host ash'.split()], env=ENV, stdout=sp.DEVNULL)
time.sleep(1)
if 'control' not in sys.argv: run(f'registry backup {backup}').check_returncode()
ash.running['agent'].send_signal(signal.SIGCONT); assert creating.wait() == 0 and ash.write(OLD)
if 'control' in sys.argv: run(f'registry backup {backup}').check_returncode()
time.sleep(1); snapshot = ash.snapshot()
tw('move start db --to birch --wait'); assert birch.write(NEW); time.sleep(2)
cut(ash, birch); ash.revert(snapshot)
shutil.rmtree(f'{ash.dir}/store'); run(f'registry restore {backup} --store {ash.dir}/store').check_returncode(); ash.start()
until(lambda: ash.read() is not None, 20)
seen, writers = ash.read(), [m.name for m in (ash, birch) if m.write(OTHER, 1)]
state = f'hosts that acknowledge writes: {writers}; alerts about the disk: {[a["kind"] for a in tw("alerts") if a["disk"] == "db"]}'
verdict(seen == OLD or len(writers) > 1, f'ash serves {seen} where {NEW} was flushed; {state}', state)
