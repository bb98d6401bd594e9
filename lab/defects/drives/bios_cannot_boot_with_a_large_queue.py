#!/usr/bin/python3 -B
"""A VM with SeaBIOS cannot boot from a vhost-user disk whose queue has 256 entries or more. The agent reads the word after the used ring
as its mark. SeaBIOS keeps its own ring size there, so a first boot is taken for a fenced guest, and gets only errors.
Right: the boot sector runs. With `control` the queue has 128 entries. It uses the QEMU that scripts/fetch-guest unpacks."""
from rigs.cluster import *

size, guest = 128 if IS_CONTROL else 256, os.path.abspath('.cache/guest')
if not os.path.exists(f'{guest}/usr/bin/qemu-system-x86_64'): cannot('run scripts/fetch-guest first')
# A boot sector that writes two words to the firmware's debug port, and halts.
code = b'\xba\x02\x04' + b''.join(b'\xb0' + bytes([letter]) + b'\xee' for letter in b'SECTOR RAN\n') + b'\xf4\xeb\xfd'
with open(f'{ROOT}/root.raw', 'wb') as file: file.write((code.ljust(510, b'\0') + b'\x55\xaa').ljust(16 * MIB, b'\0'))
agent('ash', IMPORTS); start()
tw(f'disk import root --host ash --path {ROOT}/root.raw'); path = tw('disk attach root --host ash')['socket']
sh('touch bios')
spawn(f'env LD_LIBRARY_PATH={guest}/usr/lib/x86_64-linux-gnu:{guest}/lib/x86_64-linux-gnu QEMU_MODULE_DIR={guest}/usr/lib/x86_64-linux-gnu/qemu '
      f'{guest}/usr/bin/qemu-system-x86_64 -L {guest}/usr/share/qemu -L {guest}/usr/share/seabios -nodefaults -display none -accel tcg -m 128M '
      '-object memory-backend-memfd,id=ram,size=128M,share=on -machine memory-backend=ram -chardev file,id=bios,path=bios '
      f'-device isa-debugcon,iobase=0x402,chardev=bios -chardev socket,id=disk,path={path} -device vhost-user-blk-pci,chardev=disk,queue-size={size}')
def says(text): return text in open(f'{ROOT}/bios').read()
await_('the firmware to try the disk', lambda: says('SECTOR RAN') or says('No bootable device'))
verdict(not says('SECTOR RAN'), f'with queue-size={size} a first boot ends in "No bootable device"', f'it boots with queue-size={size}')
