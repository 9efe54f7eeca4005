# Usage: daemon.sh DAEMON FOLDER [OPTION...]
# Runs one of FRR's daemons in the foreground as the current user, with all its files in FOLDER.
daemon=$1 folder=$2
shift 2
exec "/usr/lib/frr/$daemon" --user "$(id -un)" --group frrvty --log stdout --limit-fds 4096 \
  --config_file "$folder/$daemon.conf" --pid_file "$folder/$daemon.pid" \
  --socket "$folder/zserv.api" --vty_socket "$folder" --vty_port 0 "$@"
