"""A file is imported by a path with a symbolic link in it. A return should put the disk back into that unchanged file, but makes a second image
under `--data`, and the file stays out of date. With `control`, the path has no link."""
from operator_rig import *
begin('ash', 'birch'); os.mkdir(f'{ROOT}/images'); os.symlink(f'{ROOT}/images', f'{ROOT}/link'); open(f'{ROOT}/images/db.raw', 'wb').write(b'1' * (4 << 20))
tw(f'disk import db --path {ROOT}/{"images" if CONTROL else "link"}/db.raw --host ash')
id = tw('evacuate --host ash --wait')['id']; tw('host wait ash --safe'); put('db', b'2' * 4096); tw(f'evacuation return {id} --wait'); time.sleep(1)
print(show()['copies'][0]['path'])
verdict(open(f'{ROOT}/images/db.raw', 'rb').read(1) != b'2', 'the disk has not gone back into its unchanged file', 'the disk is in its file')
