# Usage: frr.sh DAEMON
# Runs one of FRR's daemons in the foreground, so that Winnow can fail each by itself. As FRR's own
# scripts do, it takes the options from /etc/frr/daemons, and then gives the daemon /etc/frr/frr.conf.
set -e
daemon=$1 programs=/usr/lib/frr sockets=/var/run/frr
[ ! -r /etc/frr/daemons ] || eval "$(tr -d '\r' < /etc/frr/daemons | sed -E 's/ (--daemon|-d)\b//')"
mkdir -p $sockets /var/log/frr /var/tmp/frr

run() {
  eval "exec $programs/$1 \$frr_global_options \${frr_profile:+-F \$frr_profile} \$${1}_options" \
    --user "$(id -un)" --group frrvty --log stdout --limit-fds 4096
}

configure() {
  tries=0
  until trouble=$(vtysh -d "$1" -c '' 2>&1); do
    sleep 0.2
    [ $((tries += 1)) != 100 ] || echo "vtysh cannot reach $1: $trouble"
  done
  [ ! -r /etc/frr/frr.conf ] || vtysh -d "$1" -b || echo "$1 has refused some lines of frr.conf"
}

# Since FRR 9, mgmtd holds a part of the others' configuration. It lives and dies with zebra here.
if [ "$daemon" = zebra ] && [ -x $programs/mgmtd ]; then
  run mgmtd &
  daemons="zebra mgmtd"
fi
{
  for each in ${daemons:-$daemon}; do configure "$each"; done
  echo "$daemon is configured"
} &
run "$daemon"
