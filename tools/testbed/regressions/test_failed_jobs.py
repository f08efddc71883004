"""Correct programs do not crash, and their jobs do not fail."""

import os
import re
import shutil
import subprocess
import time

import pytest

from testbed.cluster import Cluster
from testbed.network import drop_packets, run_shell
from testbed.processes import kill_started_processes
from testbed.regressions.scripts import (
    IN_PLACE,
    IN_SCRATCH,
    create_arguments,
    run_script,
    write_file,
)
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


@pytest.mark.parametrize("optimization", ["-O0", "-O2"])
def test_openmp_thread_opens_a_private_process(space: Space, optimization: str) -> None:
    source = """
    program member
      use omp_lib
      use tuplelog
      type(tuplelog_process) :: process
      integer :: stream
      !$omp parallel num_threads(2) private(process) private(stream)
      stream = omp_get_thread_num()
      call tuplelog_open(process, stream=stream)
      call tuplelog_complete_restore(process)
      call tuplelog_put(process, tuplelog_fields("result", stream))
      call tuplelog_finish(process)
      !$omp end parallel
    end program
    """
    program = compile_program(space, "member.f90", source, optimization, "-fopenmp")
    space.submit_job("--stream-count=2", "--max-failures=1", "--", program)
    assert space.wait_for_job_end(60) == "finished"


@pytest.mark.parametrize("state", ["blocked", "complete"])
def test_file_calls_during_an_exchange_are_refused_and_keep_its_result(
    space: Space, state: str
) -> None:
    """Only `wait_exchange` shows that the reply has arrived, so the complete case sleeps."""
    program = """
    import pathlib, pytest, sys, time, tuplelog
    (path := pathlib.Path(sys.argv[1])).write_text("state")
    process = tuplelog.open(space="exchange", name="model")
    process.checkpoint_file(path, wait=True)
    process.close()
    process = tuplelog.open(space="exchange", name="model")
    peer = tuplelog.open(space="exchange", name="peer")
    process.start_exchange([("request", 1)], [("halo", 1)])
    peer.take(("request", 1))
    if sys.argv[2] == "complete":
        peer.put(("halo", 1))
        while peer.try_read(("halo", 1)):
            time.sleep(0.05)
        time.sleep(1)
    for name in ["restore_file", "restore_directory", "checkpoint_file", "checkpoint_directory"]:
        with pytest.raises(ValueError, match="an exchange is in progress"):
            getattr(process, name)(path)
    if sys.argv[2] == "blocked":
        peer.put(("halo", 1))
    assert process.wait_exchange() == [("halo", 1)]
    """
    path = space.cluster.working_directory / "restart"
    command = create_command(program, path, state)
    assert subprocess.run(command[1:], env=space.cluster.get_environment()).returncode == 0


def test_exchange_without_memory_for_its_copy_is_refused(space: Space) -> None:
    program = """
    import numpy, psutil, pytest, resource, tuplelog
    with tuplelog.open(space="exchange", name="model") as process:
        array = numpy.zeros(1 << 30, "u1")
        limit = psutil.Process().memory_info().vms + (1 << 29)
        resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
        with pytest.raises(MemoryError):
            process.start_exchange([("halo", array)], [])
        assert process.put_and_take_each([("halo", 1)], [("halo", tuplelog.ANY)]) == [("halo", 1)]
    """
    command = create_command(program)
    assert subprocess.run(command[1:], env=space.cluster.get_environment()).returncode == 0


def test_state_directory_in_a_lower_overlay_layer_is_restored(space: Space) -> None:
    """The state directory comes from a container image."""
    script = """
    [ "$(cat RESTART/ocean/state)" = initial ]
    tuplelog checkpoint --wait
    if is_first model; then
        echo torn | tee RESTART/ocean/state > RESTART/ocean/later
        kill -KILL $$
    fi
    [ ! -e RESTART/ocean/later ] && [ -e RESTART.displaced-1/ocean/later ]
    """
    root = space.cluster.working_directory
    layers, mount_point = root / "layers", root / "container"
    run_shell(f"mkdir {layers} {mount_point}; mount -t tmpfs tmpfs {layers}")
    try:
        run_shell(f"cd {layers}; mkdir -p lower/RESTART/ocean upper work")
        (layers / "lower/RESTART/ocean/state").write_text("initial")
        options = "lowerdir=lower,upperdir=upper,workdir=work,redirect_dir=off"
        mount = ["mount", "-t", "overlay", "-o", options, "overlay", str(mount_point)]
        if subprocess.run(mount, cwd=layers).returncode != 0:
            pytest.skip("cannot mount an overlay file system")
        space.cluster.working_directory = mount_point
        space.submit_job(*create_arguments(space, IN_PLACE, script))
        assert space.wait_for_job_end(60) == "finished"
    finally:
        kill_started_processes()
        subprocess.run(["umount", "--lazy", "--quiet", mount_point, layers])


def test_read_only_directory_in_a_lower_overlay_layer_is_restored_without_root(
    space: Space,
) -> None:
    program = """
    import contextlib, tuplelog
    for _ in range(2):
        with contextlib.closing(tuplelog.open(space="overlay", name="model")) as process:
            if not (is_restored := process.restore_directory("RESTART")):
                process.checkpoint_directory("RESTART", wait=True)
    assert is_restored and open("RESTART/grid/depth").read() == "1"
    """
    script = """
    mkdir layers; mount -t tmpfs tmpfs layers; cd layers
    mkdir -p lower/RESTART/grid upper work overlay
    printf 1 > lower/RESTART/grid/depth; chmod 555 lower/RESTART/grid
    options=lowerdir=lower,upperdir=upper,workdir=work,redirect_dir=off
    mount -t overlay -o $options overlay overlay || exit 77
    cd overlay; unshare --map-user=1000 --map-group=1000 "$@"
    """
    command = ["unshare", "--mount", "sh", "-ec", script, "sh", *create_command(program)[1:]]
    directory, environment = space.cluster.working_directory, space.cluster.get_environment()
    if (exit_code := subprocess.run(command, cwd=directory, env=environment).returncode) == 77:
        pytest.skip("cannot mount an overlay file system")
    assert exit_code == 0


def test_gang_on_local_disks_restarts_after_an_upgrade_of_the_command(cluster: Cluster) -> None:
    """The new build differs only in its build id."""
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
    start_machines(cluster, f"mount -t tmpfs tmpfs {root}/scratch")
    options = "--machine-count 2 --stream-count 2"
    options += f" -- {executable} exec --scratch-dir scratch --state-dir RESTART"
    space.submit_job(*create_arguments(space, options, script))
    wait_until((root / "started").exists, 120)
    new_executable.rename(executable)
    write_file(space, "upgraded", "")
    assert space.wait_for_job_end(60) == "finished"


def test_open_mpi_starts_a_gang_for_an_account_with_tcsh(cluster: Cluster) -> None:
    """Open MPI only reads the name of the login shell, so tcsh need not be installed."""
    if not (prefix := os.environ.get("OPEN_MPI_PREFIX")):
        pytest.skip("OPEN_MPI_PREFIX names no installation of Open MPI")
    cluster.start("--", "--threads", "2")
    space, shell = Space(cluster, "job"), "/bin/tcsh"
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


def test_launch_command_tells_open_mpi_the_syntax_of_its_commands(cluster: Cluster) -> None:
    """The test above needs Open MPI."""
    script = """
    [ "$OMPI_MCA_plm_rsh_assume_same_shell$PRTE_MCA_plm_ssh_assume_same_shell" = 00 ]
    [ "$("$TUPLELOG_LAUNCH" "$(tail -1 "$TUPLELOG_HOST_FILE")" 'echo $SHELL')" = /bin/bash ]
    """
    cluster.start("--agents", "2", "--", "--threads", "2")
    options = "--machine-count 2 --stream-count 0 --max-failures 1 --env SHELL=/bin/tcsh"
    run_script(Space(cluster, "job"), options, script)


@pytest.mark.parametrize("command", ["tuplelog checkpoint --wait", '"$TUPLELOG_LAUNCH" $host true'])
def test_gang_survives_an_unreachable_machine_within_the_lease(
    cluster: Cluster, command: str
) -> None:
    """For at least 5 s, connections to the launch server of the second machine get EHOSTUNREACH."""
    script = f"""
    host=$(tail -1 "$TUPLELOG_HOST_FILE")
    echo "$host" >> "$home/starts"
    wait_for_file outage
    touch RESTART/step
    {command}
    """
    cluster.start("--agents", "2", "--lease=2m", "--", "--threads", "2")
    space = Space(cluster, "job")
    options = f"--env TUPLELOG_SYNC_OUTPUT={cluster.working_directory} --machine-count 2"
    space.submit_job(*create_arguments(space, f"{options} {IN_SCRATCH}", script))
    [ip] = wait_until(lambda: space.read_lines("starts"), 120)
    selector = f"ip daddr {ip} tcp flags syn"

    def count_rejections() -> int:
        rules = subprocess.check_output(["nft", "list", "ruleset"], text=True)
        return sum(map(int, re.findall(r"counter packets (\d+)", rules)))

    try:
        with drop_packets(f"{selector} counter reject with icmp type host-unreachable; {selector}"):
            write_file(space, "outage", "")
            wait_until(lambda: count_rejections() >= 5 or space.read_lines("starts")[1:])
            time.sleep(5)
    except subprocess.CalledProcessError:
        pytest.skip("the kernel has no `reject` statement for nftables")
    assert (space.wait_for_job_end(60), space.read_lines("starts")) == ("finished", [ip])
