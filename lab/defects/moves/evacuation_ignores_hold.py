"""`evacuate --exec` or `--hold` for a host whose plain evacuation is under way is answered with that evacuation, which holds nothing. The disk is
handed over, the command is never run, and `evacuate` exits 0. The command here is `false`, so the VM should stay, with exit 1. With `prepare`,
`evacuate --prepare --hold` follows a plain preparation, and the documented `evacuation start` and `show --exec` follow.
With `control`, the first evacuation has `--hold` too."""
from rigs.operator_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash --vm web'); put('db', os.urandom(16 << 20)); tw('rack set rash --uplink 4MB')
first = ' --hold' if CONTROL else ''
if 'prepare' in sys.argv:
    tw('evacuate --host ash --prepare' + first); second = run('evacuate --host ash --prepare --hold')
    if second.returncode: verdict(False, '', 'the second preparation is refused')
    id = json.loads(second.stdout)['id']; tw(f'evacuation start {id}'); words = ['evacuation', 'show', id]
else: tw('evacuate --host ash' + first); words = ['evacuate', '--host', 'ash']
command = background(*words, '--exec', f'touch {ROOT}/ran; false'); command.communicate(timeout=60)
print('exit', command.returncode, '; the command has run:', os.path.exists(f'{ROOT}/ran'), '; owner:', show()['owner'])
verdict(command.returncode == 0, '`--exec` has exited 0, and the disk was handed over without its command', 'the command has failed')
