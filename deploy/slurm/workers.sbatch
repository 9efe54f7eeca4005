#!/bin/bash
# Lends the cores of a Slurm job to a farm, until its time is up or it is preempted:
#
#   export WINNOW_URL=https://c1:9640,https://c2:9640,https://c3:9640
#   export WINNOW_CA_FILE=/etc/winnow/authority.pem
#   sbatch --array=1-50 deploy/slurm/workers.sbatch
#
# Each node has its pool's token on its own disk. A certificate takes three pools, so give each
# third of the nodes another token. On a shared disk, one node could read all three.
#
# A worker that holds a failing trace in an outage needs ten minutes after its signal. If jobs can
# be preempted, give their partition a GraceTime of 630 too.
#SBATCH --job-name=winnow
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=16
#SBATCH --mem-per-cpu=2G
#SBATCH --time=08:00:00
#SBATCH --requeue
#SBATCH --signal=TERM@630
set -euo pipefail

WINNOW_JOIN_TOKEN=$(cat "${WINNOW_TOKEN_FILE:-/etc/winnow/pool.token}")
export WINNOW_JOIN_TOKEN

# `--each-core` takes the cores that the process is bound to.
exec srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --cpu-bind=threads \
    winnow worker --each-core --ephemeral
