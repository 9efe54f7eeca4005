#!/bin/sh
# The Open vSwitch of one chassis. Usage: chassis.sh FUNCTION [ARGUMENT...]
set -eu
prefix=$(dirname "$(command -v ovn-northd)")/..

configure() { # NUMBER SOUTHBOUND
    ovsdb-tool create "$OVS_RUNDIR/conf.db" "$prefix/share/openvswitch/vswitch.ovsschema"
    ovsdb-tool transact "$OVS_RUNDIR/conf.db" '["Open_vSwitch",
      {"op": "insert", "table": "Interface", "uuid-name": "interface",
       "row": {"name": "br-int", "type": "internal"}},
      {"op": "insert", "table": "Port", "uuid-name": "port",
       "row": {"name": "br-int", "interfaces": ["named-uuid", "interface"]}},
      {"op": "insert", "table": "Bridge", "uuid-name": "bridge",
       "row": {"name": "br-int", "ports": ["named-uuid", "port"], "fail_mode": "secure"}},
      {"op": "insert", "table": "Open_vSwitch", "row": {
       "bridges": ["named-uuid", "bridge"],
       "other_config": ["map", [["n-handler-threads", "1"], ["n-revalidator-threads", "1"]]],
       "external_ids": ["map", [["system-id", "hv'"$1"'"], ["ovn-remote", "'"$2"'"],
                                ["ovn-encap-type", "geneve"], ["ovn-encap-ip", "192.168.0.'"$1"'"]]]}}]'
    # check.py follows packets from one chassis to the next, and finds their sockets by these links.
    ln -sfn "$OVS_RUNDIR" "hv$1"
}

# These two fail together, because ovs-vswitchd spins for as long as its database is down.
serve() {
    cd "$OVS_RUNDIR"
    rm -f db.sock
    "$prefix/sbin/ovsdb-server" --remote=punix:db.sock --unixctl=conf.ctl ./conf.db &
    until [ -S db.sock ]; do sleep 0.02; done
    exec "$prefix/sbin/ovs-vswitchd" --enable-dummy=system --disable-system --disable-system-route \
        --unixctl=vswitchd.ctl
}

# With `true`, ovn-controller asks for the whole southbound database, and not just what it needs.
monitor_all() { ovs-vsctl --timeout=1 --no-wait set Open_vSwitch . "external_ids:ovn-monitor-all=$1"; }

"$@"
