"""The drive of a template's owner changes one bit, and its sync standby has the right block. A guest's read would wait for the repair.
A clone uses up its five tries first, and fails with "Invalid or incomplete multibyte or wide character". `control` changes no bit."""
from rigs.flip_rig import *

cluster('ash birch')
filled('debian'); tw('standby add debian --to birch --sync'); current('debian'); settle('debian', 'ash')
failed = []
for number in range(1, 4):
    if not CONTROL: flip('debian', 'ash', number * MIB)
    if say(f'disk create web{number} --from debian --host birch').returncode != 0 or contents(f'web{number}') != DATA: failed.append(number)
    settle('debian', 'ash')
verdict(failed, f'{len(failed)} of 3 clones failed at a block that was repaired a moment later', 'every clone equals its template')
