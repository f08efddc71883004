#!/bin/bash
# Runs a tuplelog job under Slurm, and requeues itself until the job ends. See docs/operating/slurm.md.
#
#   sbatch --nodes=16 --time=12:00:00 slurm.sh [OPTION...] DIRECTORY JOB_FILE [RUN_OPTION...]
#
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
exec tuplelog slurm "$@"
