"""Correct programs that crash, or whose job fails."""

import os
import shutil
import subprocess

import pytest

from testbed.cluster import Cluster
from testbed.network import run_shell
from testbed.processes import kill_started_processes
from testbed.regressions.scripts import IN_PLACE, create_arguments, write_file
from testbed.regressions.test_stops import compile_program
from testbed.space import Space, create_command
from testbed.waiting import wait_until


def start_machines(cluster: Cluster, setup_command: str) -> None:
    """Starts two agents, each after `setup_command` in its own mount and UTS namespaces."""
    for index in range(2):
        name = f"machine-{index}"
        script = f"hostname {name} && {setup_command} && exec tuplelog agent --cluster agent.toml"
        script += f" --data-dir data/{name} --name {name} --source-ip 127.31.0.{index + 1}"
        cluster.start_node(name, ["unshare", "--mount", "--uts", "sh", "-c", script])


def test_openmp_thread_opens_a_private_process(space: Space, is_control: bool) -> None:
    """The `firstprivate` of the control copies the initialized variable."""
    source = f"""
    program member
      use omp_lib
      use tuplelog
      type(tuplelog_process) :: process
      integer :: stream
      !$omp parallel num_threads(2) {"first" * is_control}private(process) private(stream)
      stream = omp_get_thread_num()
      call tuplelog_open(process, stream=stream)
      call tuplelog_complete_restore(process)
      call tuplelog_put(process, tuplelog_fields("result", stream))
      call tuplelog_finish(process)
      !$omp end parallel
    end program
    """
    program = compile_program(space, "member.f90", source, "-O2", "-fopenmp")
    space.submit_job("--stream-count=2", "--max-failures=1", "--", program)
    assert space.wait_for_job_end(60) == "finished"


def test_restore_file_during_an_exchange_keeps_its_result(space: Space, is_control: bool) -> None:
    """The call may succeed or be refused. The control makes another invalid call."""
    program = """
    import contextlib, pathlib, sys, time, tuplelog
    (path := pathlib.Path(sys.argv[1])).write_text("state")
    process = tuplelog.open(space="exchange", name="model")
    process.checkpoint_file(path, wait=True)
    process.close()
    process = tuplelog.open(space="exchange", name="model")
    process.start_exchange([("halo", 1)], [("halo", 1)])
    time.sleep(1)
    with contextlib.suppress(ValueError):
        getattr(process, sys.argv[2])(path)
    assert process.wait_exchange() == [("halo", 1)]
    """
    path = space.cluster.working_directory / "restart"
    command = create_command(program, path, "checkpoint_file" if is_control else "restore_file")
    assert subprocess.run(command[1:], env=space.cluster.get_environment()).returncode == 0


def test_state_directory_in_a_lower_overlay_layer_is_restored(
    space: Space, is_control: bool
) -> None:
    """The state directory comes from a container image. The control creates it after the mount."""
    script = """
    echo state > RESTART/state
    tuplelog checkpoint --wait
    crash_once model
    """
    root = space.cluster.working_directory
    layers, mount_point = root / "layers", root / "container"
    run_shell(f"mkdir {layers} {mount_point}; mount -t tmpfs tmpfs {layers}")
    try:
        run_shell(f"cd {layers}; mkdir lower upper work {'' if is_control else 'lower/RESTART'}")
        options = "lowerdir=lower,upperdir=upper,workdir=work,redirect_dir=off"
        mount = ["mount", "-t", "overlay", "-o", options, "overlay", str(mount_point)]
        if subprocess.run(mount, cwd=layers).returncode != 0:
            pytest.skip("cannot mount an overlay file system")
        (mount_point / "RESTART").mkdir(exist_ok=True)
        space.cluster.working_directory = mount_point
        space.submit_job(*create_arguments(space, IN_PLACE, script))
        assert space.wait_for_job_end(60) == "finished"
    finally:
        kill_started_processes()
        subprocess.run(["umount", "--lazy", "--quiet", mount_point, layers])


def test_gang_on_local_disks_restarts_after_an_upgrade_of_the_command(
    cluster: Cluster, is_control: bool
) -> None:
    """The new build differs only in its build id. The control shares one scratch disk."""
    script = """
    tuplelog tuple put started
    touch "$home/started"
    wait_for_file upgraded
    crash_once model
    """
    cluster.start("--", "--threads", "2")
    space, root = Space(cluster, "job"), cluster.working_directory
    executable, new_executable = root / "bin/tuplelog", root / "bin/new"
    run_shell(f"mkdir {root}/bin {root}/scratch {root}/RESTART")
    for path in (executable, new_executable):
        shutil.copy(str(shutil.which("tuplelog")), path)
    contents = bytearray(executable.read_bytes())
    # The build id follows the type and the name of its ELF note.
    note_header = b"\x03\0\0\0GNU\0"
    contents[contents.index(note_header) + len(note_header)] ^= 1
    new_executable.write_bytes(contents)
    start_machines(cluster, "true" if is_control else f"mount -t tmpfs tmpfs {root}/scratch")
    options = f"--machine-count 2 --stream-count {1 if is_control else 2}"
    options += f" -- {executable} exec --scratch-dir scratch --state-dir RESTART"
    space.submit_job(*create_arguments(space, options, script))
    wait_until((root / "started").exists, 120)
    new_executable.rename(executable)
    write_file(space, "upgraded", "")
    assert space.wait_for_job_end(60) == "finished"


def test_open_mpi_starts_a_gang_for_an_account_with_tcsh(
    cluster: Cluster, is_control: bool
) -> None:
    """Open MPI only reads the name of the login shell, so tcsh need not be installed."""
    if not (prefix := os.environ.get("OPEN_MPI_PREFIX")):
        pytest.skip("OPEN_MPI_PREFIX names no installation of Open MPI")
    cluster.start("--", "--threads", "2")
    space, shell = Space(cluster, "job"), "/bin/bash" if is_control else "/bin/tcsh"
    passwd = write_file(space, "passwd", f"root:x:0:0::{cluster.working_directory}:{shell}\n")
    start_machines(cluster, f"mount --bind {passwd} /etc/passwd")
    options = f"--machine-count 2 --stream-count 0 --max-failures 1 --env SHELL={shell}"
    command = [f"{prefix}/bin/mpiexec", "--allow-run-as-root", "/bin/true"]
    # The daemons of Open MPI connect to no loopback address.
    run_shell("ip link add mpi up type veth; ip link set veth0 up; ip addr add 10.9.0.1/24 dev mpi")
    try:
        space.submit_job(*options.split(), "--", *command)
        assert space.wait_for_job_end(60) == "finished", space.control_job("logs")
    finally:
        run_shell("ip link delete mpi")
