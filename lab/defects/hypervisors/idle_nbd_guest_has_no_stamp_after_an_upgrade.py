"""A VM on NBD makes no request from the upgrade of its agent until after `upgrade finish`, here because it is paused. It is then saved, and must be
restored. This needs the executable of `scripts/build-previous`.

    control   it is resumed before it is saved"""
import importlib
import os
import shutil
import subprocess
import time

NEW = os.path.abspath(os.environ.get('TIDEWATER_BINARY', 'target/debug/tidewater'))
os.environ['TIDEWATER_BINARY'] = os.environ.get('TIDEWATER_PREVIOUS_BINARY') or subprocess.check_output('scripts/build-previous', text=True).strip()
os.environ.pop('SITE_INTRODUCTION', None)
rig = importlib.import_module('rigs.machines_rig')

rig.formatted_disk('db', 'ash', 'db')
vm = rig.boot('db', 'ash', rig.nbd_disk('db', 'ash'))
rig.shell('ash', 'virsh suspend db')
shutil.copy(NEW, f'{rig.SHARED}/tidewater')
for units in 'tidewater-controller', 'tidewater-agent tidewater-libvirt':
    for host in rig.HOSTS:
        rig.shell(host, f'install {rig.SHARED}/tidewater /usr/bin/tidewater; systemctl restart {units}')
        rig.calm()
rig.OPERATOR[rig.OPERATOR.index('host') - 1] = NEW
rig.await_('the upgrade', lambda: rig.command('upgrade finish').code == 0)
if rig.IS_CONTROL:
    rig.shell('ash', 'virsh resume db')
    rig.await_('a write', vm.writes)
time.sleep(10)
rig.verdict(not rig.attempt('ash', 'virsh managedsave db; virsh start db'), 'the saved memory is refused', 'the saved memory is restored')
