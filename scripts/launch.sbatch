#!/bin/bash
# A Slurm job for a seqmail application. Copy it, and add your site's partition and account.
#
#   sbatch launch.sbatch RUN_DIRECTORY CONFIG_FILE ./model
#   sbatch launch.sbatch RUN_DIRECTORY CONFIG_FILE python model.py
#
# RUN_DIRECTORY and the program must be on storage that all nodes share.
#
#SBATCH --nodes=4
#SBATCH --time=06:00:00
#SBATCH --ntasks-per-node=1
#
# --exclusive takes every CPU of a node, but only the site's default memory. 0 takes all of it.
#SBATCH --exclusive
#SBATCH --mem=0
#
# Keep the job when one of its nodes fails.
#SBATCH --no-kill
#
# Ask for a checkpoint 300 s before the time limit. Raise it if a checkpoint takes longer.
#SBATCH --signal=USR1@300
#
# Let the job run again from its checkpoint, and keep its earlier output.
#SBATCH --requeue
#SBATCH --open-mode=append

set -u
run_directory=$1
config_file=$2
program=("${@:3}")
max_restart_count=20

read_outcome() { "${program[@]}" outcome --run-dir "$run_directory" 2>&1; }

# Whether this job's launch has ended. Status 3 means that the latest launch has not.
has_outcome() {
  local outcome
  outcome=$(read_outcome)
  (($? != 3)) && [[ $outcome != "$earlier_outcome" ]]
}

# Takes the launch's exit status, which is 75 after a signal and a checkpoint.
requeue_if_interrupted() {
  (($1 == 75 && ${SLURM_RESTART_COUNT:-0} < max_restart_count)) && scontrol requeue "$SLURM_JOB_ID"
}

# If the node of this script fails, Slurm keeps the job until its time limit. This function, on
# another node, then ends it. Otherwise Slurm ends the function together with the job.
# shellcheck disable=SC2317 # srun calls it.
run_standby() {
  trap '' USR1
  until has_outcome; do sleep 30; done
  sleep 30
  read_outcome
  requeue_if_interrupted $? || scancel "$SLURM_JOB_ID"
}

earlier_outcome=$(read_outcome)
definitions=$(declare -f && declare -p run_directory program max_restart_count earlier_outcome)
srun --no-kill --overlap --nodes=1 --ntasks=1 --exclude="$SLURMD_NODENAME" --job-name=standby \
  bash -c "$definitions; run_standby" &

# The step needs its own --no-kill. The next two flags override site settings that end every task
# once one has exited.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --overlap --ntasks-per-node=1 --cpu-bind=none \
  "${program[@]}" launch --run-dir "$run_directory" --config "$config_file"
status=$?

# srun returns the highest status of its tasks, which may be that of a failed node.
if has_outcome; then
  read_outcome
  status=$?
fi
requeue_if_interrupted "$status"
exit "$status"
