# Usage: exec.sh FOLDER COMMAND...
# Runs a node's commands at each boot, and then stays, so that what they have started stays too.
# At the first boot, one that fails ends the run. Later, it may only have met what it made before.
marker=$1/has-booted
shift
for command in "$@"; do
  sh -c "$command" || [ -e "$marker" ] || { echo "this command has failed: $command"; exit 1; }
done
: > "$marker"
echo "all commands have run"
exec sleep infinity
