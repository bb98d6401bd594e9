"""A disk is deleted with `--force` under a guest on birch, which runs on. The name is used again on ash, and birch has no part in the new disk.
`disk delete` refuses the new disk, which no guest has ever used. With `alert`, the old guest is on ash and gets errors, and `disk show` and an
alert say that of the new disk's healthy VM, and tell the operator to restart it.

    control   the new disk has another name"""
from rigs.clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash')
old = Guest().connect(socket_of('ash' if 'alert' in sys.argv else 'birch')); assert old.write(1) == OK; tw('disk delete db --force')
name = 'other' if IS_CONTROL else 'db'
if 'alert' in sys.argv:
    time.sleep(2)
    try: print('the old guest:', old.write(2))
    except Exception as error: print('the old guest:', repr(error))
tw(f'disk create {name} --size 16M --host ash')
if 'alert' in sys.argv:
    vm = Guest().connect(socket_of('ash', disk=name)); assert vm.write(2) == OK; time.sleep(4)
    failing = show(name).get('failing_guests'); print(failing, tw('alerts'))
    verdict(failing or 'guest_failing' in alerts(), "the new disk's healthy guest is said to get only errors", 'no guest of the new disk is said to fail')
deletion = run(f'disk delete {name}')
verdict(deletion.returncode, f'a disk that no guest has used cannot be deleted: {deletion.stderr.strip()}', 'it is deleted')
