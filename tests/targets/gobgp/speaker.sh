#!/bin/sh
# Usage: speaker.sh NUMBER FOLDER HOST:PORT,HOST:PORT,...
# Starts one speaker of a full mesh. It announces one prefix, and has its API on GoBGP's usual port.
me=$1 settings=$2/gobgpd.toml
own=$(echo "$3" | cut -d , -f $((me + 1)))
cat > "$settings" <<END
[global.config]
as = $((64512 + me))
router-id = "192.0.2.$((me + 1))"
port = ${own#*:}
local-address-list = ["${LISTEN:-${own%:*}}"]
END
number=0
for peer in $(echo "$3" | tr , ' '); do
    [ "$peer" = "$own" ] || cat >> "$settings" <<END
[[neighbors]]
config = { neighbor-address = "${peer%:*}", peer-as = $((64512 + number)) }
transport.config = { local-address = "${own%:*}", remote-port = ${peer#*:} }
timers.config = { connect-retry = 1, idle-hold-time-after-reset = 1 }
END
    number=$((number + 1))
done
(until gobgp global rib add "203.0.113.$me/32" nexthop "192.0.2.$((me + 1))"; do sleep 0.2; done) &
exec gobgpd --config-file "$settings" --log-plain --pprof-disable
