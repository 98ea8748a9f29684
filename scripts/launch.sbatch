#!/bin/bash
# A Slurm job for a seqmail application. Copy it, and add your site's partition and account.
#
#   sbatch launch.sbatch RUN_DIRECTORY CONFIG_FILE ./model
#   sbatch launch.sbatch RUN_DIRECTORY CONFIG_FILE python model.py
#   sbatch launch.sbatch --abandon=3 RUN_DIRECTORY CONFIG_FILE ./model
#
# Arguments before RUN_DIRECTORY go to `launch`, each as --FLAG or --FLAG=VALUE.
# RUN_DIRECTORY and the program must be on storage that all nodes share. In a job array, %a in
# RUN_DIRECTORY and CONFIG_FILE is the index of the task.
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
launch_flags=()
while [[ ${1:-} == --* ]]; do
  # A requeued job has a new cluster, of which that host may be a member.
  [[ $1 == --declare-lost=* && ${SLURM_RESTART_COUNT:-0} != 0 ]] || launch_flags+=("$1")
  shift
done
run_directory=$1
config_file=$2
program=("${@:3}")
max_restart_count=20
# With 10 s between them, the retries outlast Slurm's default SlurmdTimeout.
max_retry_count=40

# One task of a job array has the array's own id as its SLURM_JOB_ID, and that names all its tasks.
job_id=$SLURM_JOB_ID
if [[ -v SLURM_ARRAY_TASK_ID ]]; then
  job_id=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID
  run_directory=${run_directory//%a/$SLURM_ARRAY_TASK_ID}
  config_file=${config_file//%a/$SLURM_ARRAY_TASK_ID}
fi

# Prints the number of the latest launch that has the file $1, or 0.
find_latest_launch() {
  local path latest=0
  for path in "$run_directory"/launch-*/"$1"; do
    [[ ${path%/*} =~ -([0-9]+)$ ]] && ((BASH_REMATCH[1] > latest)) && latest=${BASH_REMATCH[1]}
  done
  echo "$latest"
}

# Prints the exit status of this job's launch, and fails unless it can read one. It does not run the
# program, which may be in the middle of an edit or a rebuild.
read_exit_status() {
  local number
  number=$(find_latest_launch plan.json)
  ((number > earlier_launch)) || return 1
  case $(grep -s '^ *"status":' "$run_directory/launch-$number/outcome.json") in
    *finished* | *paused*) echo 0 ;;
    *interrupted*) echo 75 ;;
    *failed*) echo 1 ;;
    *) return 1 ;;
  esac
}

# Takes the launch's exit status, which is 75 after a signal and a checkpoint.
requeue_if_interrupted() {
  (($1 == 75 && ${SLURM_RESTART_COUNT:-0} < max_restart_count)) && scontrol requeue "$job_id"
}

# If the node of this script fails, Slurm keeps the job until its time limit. This function, on
# every other node, then ends it. Otherwise Slurm ends the function together with the job.
# shellcheck disable=SC2317 # srun calls it.
run_standby() {
  trap '' USR1
  local status marker
  until read_exit_status >/dev/null && sleep 30 && status=$(read_exit_status); do sleep 30; done
  # Only one standby acts: a second requeue would fail, and cancel the requeued job.
  marker=$run_directory/launch-$(find_latest_launch plan.json)/slurm-standby-$job_id
  mkdir "$marker" 2>/dev/null || [[ ! -d $marker ]] || return 0
  "${program[@]}" outcome --run-dir "$run_directory"
  requeue_if_interrupted "$status" || scancel "$job_id"
}

# Runs a step on all but $1 of the job's nodes, with the other arguments for srun.
#
# If a node reboots before Slurm has marked it down, srun may kill the whole step despite --no-kill.
# It then runs again on the nodes that the job still has, which fails while one is unreachable.
run_step() {
  local node_count=$SLURM_JOB_NUM_NODES retry=0 status count
  while true; do
    # A step needs its own --no-kill. The next two flags override site settings that end every task
    # once one has exited.
    srun --no-kill --kill-on-bad-exit=0 --wait=0 --overlap --mem=0 --ntasks-per-node=1 \
      --nodes=$((node_count - $1)) --ntasks=$((node_count - $1)) "${@:2}"
    status=$?
    if (((retry == 0 && status <= 128) || ++retry > max_retry_count)) || read_exit_status >/dev/null; then
      return "$status"
    fi
    sleep 10
    count=$(squeue --noheader --jobs="$job_id" --format=%D) && node_count=$count
    echo "srun exited with status $status, and the launch has no outcome. Retry $retry, on $node_count nodes." >&2
  done
}

# A launch that was killed after its final checkpoint gets its outcome from this job's launchers.
earlier_launch=$(for name in outcome stopped; do find_latest_launch $name.json; done | sort -n | tail -n 1)
definitions=$(declare -f && declare -p run_directory program job_id max_restart_count earlier_launch)
run_step 1 --exclude="$SLURMD_NODENAME" --job-name=standby bash -c "$definitions; run_standby" &
run_step 0 --cpu-bind=none "${program[@]}" launch --run-dir "$run_directory" --config "$config_file" \
  ${launch_flags[@]+"${launch_flags[@]}"}
status=$?

# srun returns the highest status of its tasks, which may be that of a failed node.
if launch_status=$(read_exit_status); then
  "${program[@]}" outcome --run-dir "$run_directory"
  status=$launch_status
fi
requeue_if_interrupted "$status"
exit "$status"
