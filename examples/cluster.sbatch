#!/bin/bash
# A scenario across the machines of a Slurm job, one lab on each. See docs/research/cluster.md.
#
#   make all static
#   sbatch --nodes=16 examples/cluster.sbatch scenarios/cluster-normal.toml --set network.public=146 --set network.home=878
#
# Submit it from the repository, on a file system that the machines share. The result is cluster-JOB/result.json.
#SBATCH --job-name=larkspur
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=15
set -eu

records=$PWD/cluster-$SLURM_JOB_ID
# Each task's machine, in order of the tasks. A port for each lets several share a machine, to try this out.
hosts=$(srun --label hostname | sort -n | awk '{ print $2 ":" 7500 + $1 }' | paste -sd,)
# Time for every machine to launch, draw the plan, and set its clock by the first.
start=$(($(date +%s) + ${LEAD_SECONDS:-20}))

# The others go on if a machine is lost, and the merge says so. The nodes' folders are under each machine's $TMPDIR.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
  sh -c 'exec "$@" --index "$SLURM_PROCID"' sh \
  build-static/larkspur-lab cluster "$@" --hosts "$hosts" --start "$start" --records "$records" || true

build/larkspur-lab merge "$records" --json "$records/result.json"
