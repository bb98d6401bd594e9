# Runs as the first process of new mount and process namespaces, and keeps systemd-nspawn running
# until the container powers off. It takes that program and its libraries from the cached root, so
# the machine needs no systemd.
name=$1 base=$2 drive=$3 shared=$4 log=$5
shift 5

cd "$drive"
mkdir -p upper work root srv
mount -t overlay -o "lowerdir=$base,upperdir=upper,workdir=work" root root
if [ -d "$drive-data" ]; then
  mkdir -p srv/data
  mount --bind "$drive-data" srv/data
fi
mkdir -p /run/systemd
mount -t tmpfs run /run/systemd

cat >root/etc/systemd/system/copy-journal.service <<EOF
[Unit]
DefaultDependencies=no
After=systemd-journald.service
[Service]
ExecStart=journalctl --boot --follow --lines=all --output=short-precise
StandardOutput=append:/var/log/sandbox/${log##*/}
EOF
ln -sf ../copy-journal.service root/etc/systemd/system/multi-user.target.wants/

libraries=$(echo "$base"/usr/lib/*-linux-gnu)
boot() {
  for cgroup; do
    mkdir "$cgroup/boot$boots"
    echo 0 >"$cgroup/boot$boots/cgroup.procs"
  done
  exec "$libraries"/ld-linux*.so.? --library-path "$libraries:$libraries/systemd" \
    "$base/usr/bin/systemd-nspawn" --boot --directory=root --machine="$name" \
    --register=no --keep-unit --resolv-conf=off --link-journal=no --console=passive \
    --network-namespace-path=/proc/self/ns/net --capability=CAP_NET_ADMIN --system-call-filter=pidfd_getfd \
    --bind="$shared" --bind="${log%/*}:/var/log/sandbox" --bind="$drive/srv:/srv"
}

# systemd-nspawn exits with 133 when the container asks to be rebooted.
boots=0 status=133
while [ $status = 133 ]; do
  boots=$((boots + 1)) status=0
  (boot "$@") || status=$?
done
