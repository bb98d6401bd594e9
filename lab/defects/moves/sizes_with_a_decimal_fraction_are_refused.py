"""`disk create --size` refuses 1.2T, 1.92T, 3.84T and 0.1G as bad usage, with a message that offers 1.5G as an example.

P147 says that sizes are accepted as people type them, and the command line itself prints sizes with one decimal. They could be rounded up. The control uses 1.5T and 0.25G."""
import sys

from rigs.probe_rig import *

fleet('ash', kind='xfs'); sizes = ('1.5T', '0.25G') if 'control' in sys.argv else ('1.2T', '1.92T', '3.84T', '0.1G')
refused = [answer for n, size in enumerate(sizes) if (answer := ask(f'disk create d{n} --size {size}')).code]
leave(1, f'DEFECT: {len(refused)} of {len(sizes)} were refused: {refused[0].errors.splitlines()[0]}') if refused else leave(0, 'ok: all were accepted')
