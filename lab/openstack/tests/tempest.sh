#!/bin/sh
# Runs OpenStack's own tests on the control host. An argument is a pattern that selects others.
set -eu
PATH=/opt/openstack/bin:$PATH
image=$(cd "$(dirname "$0")" && python -c 'import cloud; print(cloud.image())')
cd "$(mktemp -d)"
mkdir etc
cat >etc/tempest.conf <<CONFIG
[DEFAULT]
log_file = /var/log/sandbox/tempest.log
[oslo_concurrency]
lock_path = $PWD
[auth]
admin_username = admin
admin_password = lab
admin_project_name = admin
admin_domain_name = Default
create_isolated_networks = false
[identity]
uri_v3 = http://control:5000/v3
v3_endpoint_type = publicURL
[validation]
# The guests have no network to log in over.
run_validation = false
[service_available]
neutron = true
swift = false
horizon = false
[image]
http_image = http://control:9292/
[compute]
image_ref = $image
image_ref_alt = $image
flavor_ref = small
flavor_ref_alt = large
min_compute_nodes = 3
max_microversion = latest
[compute-feature-enabled]
volume_backed_live_migration = true
block_migration_for_live_migration = true
[volume]
storage_protocol = tidewater
vendor_name = Tidewater
max_microversion = latest
[volume-feature-enabled]
extend_attached_volume = true
# The driver has neither of these.
backup = false
snapshot = false
CONFIG
packages=$(echo /opt/openstack/lib/python3*/site-packages)
TEMPEST_CONFIG_DIR=$PWD/etc PYTHONWARNINGS=ignore exec stestr --top-dir "$packages" \
  --test-path "$packages/tempest/test_discover" --group-regex '([^\.]*\.)*' run --concurrency 3 \
  "${1:-^tempest\.api\.(volume|compute\.volumes\.test_attach_volume|compute\.admin\.test_live_migration)}" </dev/null
