#!/usr/bin/python3 -B
"""A VM on vhost-user is saved to a file with `virsh save`. It is then booted on the same host, syncs newer files, and is destroyed.
`virsh restore` accepts the old memory, its guest carries on from its old cache, and the next boot finds files older than those that were synced.
Right: the restore is refused, or its guest can write nothing, so that the next boot finds all that was synced.
With `control` there is no boot in between, and the restore must work. It uses the site that SITE_BINARY names, whose hosts have namespaces of their own."""
import os
import sys

if not os.path.isdir('lab/defects'): print("SETUP FAILED: run it from the project's root"); sys.exit(2)
from rigs.machines_rig import *

await_('writes', WEB.writes)
shell('ash', 'virsh save web /srv/web.memory'); saved = last_synced(WEB)
if not IS_CONTROL:
    shell('ash', 'virsh start web'); await_('newer writes', lambda: last_synced(WEB) > saved + 100); shell('ash', 'virsh destroy web')
time.sleep(4); newest, count = last_synced(WEB), len(WEB.synced())
is_restored = attempt('ash', 'virsh restore /srv/web.memory')
if is_restored: eventually(lambda: len(WEB.synced()) > count + 20, 20)
attempt('ash', 'virsh destroy web'); time.sleep(4)
later, boots = [int(version) for _, version in WEB.synced()[count:]], len(found(WEB))
if IS_CONTROL and not later: verdict(True, 'memory that is not outdated cannot be restored', '')
shell('ash', 'virsh start web'); finds = eventually(lambda: found(WEB)[boots:], PATIENCE) or []
went_back = bool(later) and not IS_CONTROL
if not finds and not went_back: raise RuntimeError('the last boot did not read its files')
state = f'the memory was saved at version {saved}, and the VM has synced {newest}. It is restored: {is_restored}. Its guest syncs {later[:1]} to {later[-1:]}, and the next boot finds {finds}'
verdict(went_back or finds[0] < newest, state, state)
