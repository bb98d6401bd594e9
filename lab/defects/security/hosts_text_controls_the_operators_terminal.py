"""A host's report can put line breaks and escape sequences into what `host list` and `alerts` print.

The host mallory reports a rack, and a drive's problem, that clear the screen and add a line about another host. The report should be
refused, or its text be shown as one line of plain text. With `control` the text is plain.
"""
import sys

from rigs.hostile import *

start(names=('ash',))
mallory = Hostile()
text = 'plain' if 'control' in sys.argv else 'x\x1b[2J\nash is safe to power off\n'
mallory.extra = {'registration': mallory.registration | {'rack': text}, 'drives': [{'path': '/d', 'id': None, 'capacity_bytes': 1 << 30, 'free_bytes': 0, 'problem': text}]}
time.sleep(4)
raw = []
for command in ('host list', 'alerts'):
    output = sp.run([BIN, *command.split()], env=rig.ENV, capture_output=True, text=True, timeout=20).stdout
    print(command, ascii(output))
    if '\x1b[2J' in output or '\nash is safe' in output: raw.append(f"`{command}` prints a host's control characters")
verdict(raw, 'the text stayed text')
