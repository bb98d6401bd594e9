"""The owner's drive silently changes one bit. The sync standby has the block as the guest flushed it. The standby's host is evacuated and returned, as for a patch, with default settings.
The replacement is seeded from the damaged owner, and nothing compares the old standby before it is retired. The return then compares by hash, sees that the block differs, and
overwrites the last sound version. Both commands exit 0, no alert fires, and from then on `disk verify` and every scrub find no difference.
The sound block must survive somewhere, or an alert must fire first (P8, P54).

    control   no evacuation: `disk verify` finds the difference
    chown     the owner's agent is stopped in good order for a `chown -R` instead, which has the same effect
    owner     the owner's host is evacuated and returned instead, which passes
    move      the disk is moved to a third host and back, which passes"""
from rigs.core_rig import *

ash, birch, cedar = Host('ash', drive=True, size='300M'), Host('birch'), Host('cedar')
start()
tw('disk create db --size 16M --host ash'); data = fill(ash.connect('db'), 16)
tw('standby add db --to birch --sync'); await_('the standby', lambda: in_sync('db')); time.sleep(3); tw('disk verify db')
flip(ash, image('db', 'ash'), 5 * MIB); sound = data[5 * MIB:5 * MIB + 4096]
say('the guest reads wrong blocks', wrong_blocks(read_all(ash.connect('follow/db')), data), '; the sound block is in', holders(sound)); assert holders(sound)
if 'move' in sys.argv:
    for to in ('cedar', 'ash'): say('move to', to, 'exits', run(f'move start db --to {to} --wait').returncode, holders(sound), alerts())
elif 'chown' in sys.argv: ash.stop(); sh(f'chown -R root: {ash.dir}'); ash.boot()
elif not IS_CONTROL:
    done = run(f'evacuate --host {"ash" if "owner" in sys.argv else "birch"} --wait --json', 60); say('evacuate exits', done.returncode, copies('db'), holders(sound), alerts())
    if not done.returncode: say('the return exits', run(f'evacuation return {json.loads(done.stdout)["id"]} --wait', 60).returncode, copies('db'))
time.sleep(5); verified = run('disk verify db'); time.sleep(2); say('verify exits', verified.returncode, '; the sound block is in', holders(sound), '; alerts:', alerts())
verdict(not holders(sound) and not alerts(), f'no copy has the flushed block any more, no alert has fired, and `disk verify` exits {verified.returncode}', 'the sound block has survived')
