"""Adds what is done to copies to the fleet of fleet_rig.py. Run its stories as root, from the project's root."""

from rigs.fleet_rig import *


def path_on(disk, host): return await_(f'the path of {disk} on {host}', lambda: next((it['path'] for it in show(disk)['copies'] if it['host'] == host), None))
def delete_image(disk, host):
    "Deletes a copy's image behind its agent's back, and waits until the controller says so, or has given that copy up."
    path = path_on(disk, host); sh(f'rm {path}')
    is_in_use = lambda: any(it['path'] == path and it['role'] in ('owner', 'standby', 'incoming') for it in show(disk)['copies'])
    await_('the report', lambda: 'has been deleted' in run(f'disk show {disk}').said or not is_in_use(), 30); say('alerts')
def images(host): return sh(f'find {host} -name image.raw', False).stdout.split()
def restart(name): power_off(name, True); power_on(name)
def read(disk, length=4096):
    "The first bytes of the disk, or None if it is not served within 15 s."
    time.sleep(3)
    return connect(disk).pread(length, 0) if until(lambda: show(disk)['serving'], 12) else None
def write(disk, data): guest = connect(disk); guest.pwrite(data, 0); guest.flush(); guest.shutdown()
