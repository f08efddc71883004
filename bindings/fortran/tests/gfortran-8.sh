#!/usr/bin/env bash
# Runs the Fortran tests with the oldest supported compiler, which micromamba installs from conda-forge
# into the directory in the first argument.
set -euo pipefail
cd "$(dirname "$0")/../../.."
prefix=$(realpath --canonicalize-missing "${1:-target/gfortran-8}")
compiler=$prefix/bin/x86_64-conda-linux-gnu-gfortran
if [ ! -x "$compiler" ] && ! hash micromamba 2>/dev/null; then
  echo "skipped the tests with gfortran 8.5: micromamba is not installed" >&2
  exit 0
fi
[ -x "$compiler" ] || micromamba create --yes --quiet --prefix "$prefix" -c conda-forge gfortran_linux-64=8.5

# The C library was linked against the glibc of this system, which is newer than that of conda-forge.
export FC="$compiler --sysroot=/ -B/usr/bin -B/usr/lib/x86_64-linux-gnu"
cargo test --workspace --test installed -- --ignored fortran_ every_
