#!/bin/sh
# Writes the configuration of one member of the ensemble into its folder.
set -eu
folder=$1 member=$2 client_port=$3 own_ports=$4 quorum_addresses=$5 election_addresses=$6

echo "$member" > "$folder/myid"
{
  # The timers are those of the zoo.cfg that ZooKeeper and Debian ship.
  echo "tickTime=2000"
  echo "initLimit=10"
  echo "syncLimit=5"
  echo "dataDir=$folder"
  echo "clientPortAddress=127.0.0.1"
  echo "clientPort=$client_port"
  echo "admin.enableServer=false"  # it would listen on port 8080 in every member
  for other in 0 1 2; do
    quorum=$(echo "$quorum_addresses" | cut -d, -f$((other + 1)))
    election=$(echo "$election_addresses" | cut -d, -f$((other + 1)))
    if [ "$other" = "$member" ]; then
      echo "server.$other=127.0.0.1:$own_ports"
    else
      echo "server.$other=$quorum:${election##*:}"
    fi
  done
} > "$folder/zoo.cfg"
