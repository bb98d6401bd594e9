# Sets up one host by hand, without `tidewater init` and `join`, with a member of etcd, a controller and an agent.
# The rig sets $name, $address, $rack, $shared, and the lists $members, $stores and $controllers.
set -x
cat "$shared/hosts" >/etc/hosts
cp -rT "$shared/ssh" /root/.ssh

# The disks are kept directly on ext4, not on the container's overlay.
mkdir /srv/tidewater /srv/images /var/lib/tidewater
echo '/srv/tidewater /var/lib/tidewater none bind' >>/etc/fstab
mount /var/lib/tidewater
dpkg --install "$shared/tidewater.deb"
chown tidewater: /var/lib/tidewater

tidewater tls issue "$shared/ca" --role host --name "$name" --address "$address" --out /etc/tidewater/host
tidewater tls issue "$shared/ca" --role controller --name "$name" --address "$address" \
  --address controllers.tidewater.internal --out /etc/tidewater/controller
tidewater tls issue "$shared/ca" --role libvirt --name "$name" --out /etc/tidewater/libvirt
chown -R tidewater /etc/tidewater/host
chown -R tidewater-controller /etc/tidewater/controller

install -d -o etcd -m 700 /etc/etcd
for file in ca-cert client-cert client-key; do
  install -o etcd -m 600 /etc/tidewater/controller/$file.pem /etc/etcd
done
cat >/etc/default/etcd <<EOF
ETCD_NAME=$name
ETCD_DATA_DIR=/var/lib/etcd/tidewater
ETCD_INITIAL_CLUSTER=$members
ETCD_LISTEN_CLIENT_URLS=https://$address:2379
ETCD_ADVERTISE_CLIENT_URLS=https://$address:2379
ETCD_LISTEN_PEER_URLS=https://$address:2380
ETCD_INITIAL_ADVERTISE_PEER_URLS=https://$address:2380
ETCD_CLIENT_CERT_ALLOWED_HOSTNAME=controllers.tidewater.internal
ETCD_PEER_CERT_ALLOWED_HOSTNAME=controllers.tidewater.internal
ETCD_ENABLE_GRPC_GATEWAY=false
ETCD_LOGGER=zap
ETCD_LOG_LEVEL=error
EOF
for side in ETCD ETCD_PEER; do
  cat >>/etc/default/etcd <<EOF
${side}_CERT_FILE=/etc/etcd/client-cert.pem
${side}_KEY_FILE=/etc/etcd/client-key.pem
${side}_CLIENT_CERT_AUTH=true
${side}_TRUSTED_CA_FILE=/etc/etcd/ca-cert.pem
EOF
done
systemctl enable --now etcd

sed -i /etc/tidewater/controller.conf \
  -e "s|^ADDRESS=.*|ADDRESS=$address|" -e "s|^STORE=.*|STORE=etcd://$stores|"
sed -i /etc/tidewater/agent.conf \
  -e "s|^NAME=.*|NAME=$name|" -e "s|^RACK=.*|RACK=$rack|" -e "s|^ADDRESS=.*|ADDRESS=$address|" \
  -e "s|^CONTROLLERS=.*|CONTROLLERS=$controllers|" \
  -e 's|^OPTIONS=.*|OPTIONS="--allow-import /srv/images"|'
echo TIDEWATER_ACCEPT_SHARED_DRIVE=true >>/etc/tidewater/agent.conf
echo TIDEWATER_SOAK=0 >>/etc/tidewater/controller.conf
systemctl enable --now tidewater-controller tidewater-agent tidewater-libvirt

# libvirt probes QEMU the first time that it needs to, which is slow enough to do ahead.
virsh capabilities >/dev/null
sync -f /srv
