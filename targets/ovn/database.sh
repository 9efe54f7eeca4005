#!/bin/sh
# One member of the northbound or the southbound cluster. Usage: database.sh FUNCTION nb|sb ...
set -eu
prefix=$(dirname "$(command -v ovn-northd)")/..
PATH=$PATH:$prefix/sbin
action=$1 db=$2
shift 2
case $db in nb) name=OVN_Northbound ;; sb) name=OVN_Southbound ;; esac
settings=$OVN_RUNDIR/$db.settings

control() { ovs-appctl --timeout=3 --target="$OVN_RUNDIR/$db.ctl" "$@"; }
has_left() { ovsdb-tool show-log "$file" 2>/dev/null | grep -q 'note: "left"'; }

# The file of a new server that has been sent a snapshot, but not yet the entry that makes it a member.
is_half_joined() { ! grep -q -e remote_addresses -e "\"$(ovsdb-tool db-sid "$file")\":" "$file"; }

join() {
    rm -f "$file"
    others=$(echo "$members" | tr , '\n' | grep -vxF "$address" | sed 's/^/tcp:/')
    ovsdb-tool join-cluster "$file" $name "tcp:$address" $others
}

serve() { # FOLDER RAFT_ADDRESS RAFT_ADDRESSES PORT
    echo "file=$1/$db.db address=$2 members=$3 port=$4" > "$settings"
    . "$settings"
    echo "$file" > "$OVN_RUNDIR/$db.file"  # for cluster.py
    # The first member founds the cluster, and only once: with an empty disk it joins like any other.
    if [ "$address" = "${members%%,*}" ] && [ ! -e "$db.founded" ]; then
        ovsdb-tool create-cluster "$file" "$prefix/share/ovn/ovn-$db.ovsschema" "tcp:$address"
        touch "$db.founded"
    elif [ ! -e "$file" ] || has_left; then
        join
    elif [ "$WORKAROUNDS" = yes ] && is_half_joined; then
        file=--no-dbs  # ovsdb-server would refuse that file and exit. cluster.py replaces it
    fi
    exec ovsdb-server --unixctl="$OVN_RUNDIR/$db.ctl" --remote="ptcp:$port:127.0.0.1" "$file"
}

# Winnow learns of each election from the log, and by default most of those lines are suppressed.
log_every_election() { control vlog/disable-rate-limit raft; }

await_first_use() {
    [ -e "$db.used" ] || "$PYTHON" -S check.py first_use
    touch "$db.used"
}

# A server that is told to compact while it is still joining crashes.
compact() {
    if [ "$WORKAROUNDS" = yes ]; then
        control cluster/status $name | grep -q '^Status: cluster member' || return 0
    fi
    control ovsdb-server/compact $name
}

reconnect() { control ovsdb-server/reconnect; }

# As an upgrade does, though to the same schema. Every client is made to connect again.
convert() {
    leader=$("$PYTHON" -S check.py leader "$db")
    ovsdb-client --timeout=3 convert "$leader" "$prefix/share/ovn/ovn-$db.ovsschema"
}

renew() { # REPLICA
    . "./central$1/$db.settings"
    join
}

"$action" "$@"
