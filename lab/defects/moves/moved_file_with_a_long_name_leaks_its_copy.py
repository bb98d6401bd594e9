"""`disk import --move` is given a file with a name of 250 bytes, on another file system. It copies the file and then fails, and the agent can never delete that
copy. With `control` the name has 200 bytes."""
import glob
import os

from rigs.cluster import (
    IMPORTS,
    IS_CONTROL,
    MIB,
    ROOT,
    agent,
    mount,
    run,
    start,
    until,
    verdict,
)

mount('images', '-t tmpfs none'); agent('ash', IMPORTS); start()
path = f'{ROOT}/images/' + 'x' * (200 if IS_CONTROL else 250)
with open(path, 'wb') as file: file.write(os.urandom(MIB))
if run(f'disk import db --host ash --path {path} --move').returncode == 0: verdict(not until(lambda: not os.listdir(f'{ROOT}/images'), 10), 'the file stays', 'the file is taken')
is_tidy = until(lambda: not glob.glob(f'{ROOT}/ash/data/copies/*/image.raw'), 10)
verdict(True, f'the import fails, and its copy {"is deleted" if is_tidy else "stays"}')
