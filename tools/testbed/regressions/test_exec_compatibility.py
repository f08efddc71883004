"""The checks of links, markers and scripts under `tuplelog exec` accept correct programs."""

import contextlib
import functools
import os
import shutil
import sys

import pytest

from testbed.cluster import Cluster
from testbed.regressions.scripts import (
    IN_PLACE,
    IN_SCRATCH,
    create_arguments,
    read_file,
    run_script,
    write_file,
)
from testbed.space import MIB, SERVER_OPTIONS, Space
from testbed.waiting import wait_until


@pytest.mark.parametrize("link_target", ["local/grid", "local"])
@pytest.mark.parametrize("length", [3, 2 * MIB])
def test_linked_input_is_compared_by_its_contents(
    space: Space, link_target: str, length: int
) -> None:
    grid = write_file(space, "local/grid", "1" * length)
    (path := space.create_directory() / "RESTART").mkdir()
    (path / "input").symlink_to(space.cluster.working_directory / link_target)
    with contextlib.closing(space.open()) as process:
        process.checkpoint_directory(path, wait=True)
        os.utime(grid, (1, 1))
        process.checkpoint_directory(path, wait=True)
    with contextlib.closing(space.open()) as process:
        assert process.restore_directory(path)
        grid.write_text("1" * length)
        process.checkpoint_directory(path, wait=True)
        grid.write_text("2" * length)
        os.utime(grid, (2, 2))
        with pytest.raises(ValueError, match="has changed since the last checkpoint"):
            process.checkpoint_directory(path, wait=True)


def create_initial_link(space: Space) -> None:
    write_file(space, "INPUT/grid", "7")
    (path := space.cluster.working_directory / "RESTART").mkdir()
    (path / "grid").symlink_to("../INPUT/grid")


def test_script_may_create_the_target_of_an_initial_link(space: Space) -> None:
    create_initial_link(space)
    script = """
        tuplelog record start
        ln -s "$home/INPUT" .
        crash_once model
        tuplelog tuple put grid "$(cat RESTART/grid)"
        rm INPUT
    """
    run_script(space, f"--max-failures 2 {IN_SCRATCH}", script)
    assert space.read_all(("grid", int)) == [("grid", 7)]


@pytest.mark.parametrize("link", ["grid", "input/grid"])
def test_successor_needs_no_link_that_only_the_first_cycle_has_read(
    space: Space, link: str
) -> None:
    create_initial_link(space)
    (space.cluster.working_directory / "RESTART/input").symlink_to("../INPUT")
    script = f"""
        if [ ! -e RESTART/state ]; then
            ln -s "$home/INPUT" .
            cp RESTART/{link} RESTART/state
            tuplelog checkpoint --wait
        fi
        crash_once first
        tuplelog checkpoint --wait
        crash_once second
        tuplelog tuple put state "$(cat RESTART/state)"
    """
    run_script(space, f"--max-failures 3 {IN_SCRATCH}", script)
    assert space.read_all(("state", int)) == [("state", 7)]


@pytest.mark.parametrize(
    "call",
    [
        "tuple put grid 0",
        'publish history "$home/history"',
        "checkpoint --wait; tuplelog tuple put grid 0",
    ],
)
def test_no_result_leaves_a_worker_whose_initial_link_dangles(space: Space, call: str) -> None:
    create_initial_link(space)
    script = f"echo 0 > history; tuplelog {call}"
    output = run_script(space, f"--max-failures 2 {IN_SCRATCH}", script, 1)
    assert "make the link absolute" in output
    assert (space.read_all(("grid", int)), read_file(space, "history")) == ([], "")


@pytest.mark.parametrize(
    "write_marker",
    [
        "cp -p input.nml RESTART/marker",
        f"{sys.executable} -c \"open('RESTART/marker', 'w').close(); open('RESTART/step', 'r+')\"",
    ],
    ids=["preserved_time", "read_through_writable_descriptor"],
)
def test_marker_saves_every_set(space: Space, write_marker: str) -> None:
    write_file(space, "input.nml", "constant")
    script = f"""
        for step in 1 2 3; do
            echo $step > RESTART/step
            {write_marker}
            wait_for_file saved-$step
        done
    """
    space.submit_job(*create_arguments(space, f"{IN_PLACE} --marker RESTART/marker", script))
    wait_until((space.cluster.working_directory / "RESTART/marker").exists)

    def is_saved(step: str) -> bool:
        shutil.rmtree(path := space.cluster.working_directory / "export", ignore_errors=True)
        space.cluster.run("process", "export", "--space", space.name, "worker-0", str(path))
        return read_file(space, "export/step").strip() == step

    for step in "123":
        wait_until(functools.partial(is_saved, step))
        write_file(space, f"saved-{step}", "")


def test_marker_saves_its_set_beside_an_unlinked_scratch_file(space: Space) -> None:
    script = """
        tuplelog checkpoint
        exec 7> RESTART/scratch-file
        rm RESTART/scratch-file
        echo 1 > RESTART/step
        echo 1 > RESTART/marker
        echo data >&7
        touch "$home/written"
        wait_for_file end
    """
    write_file(space, "RESTART/step", "0")
    space.submit_job(*create_arguments(space, f"{IN_SCRATCH} --marker RESTART/marker", script))
    wait_until((space.cluster.working_directory / "written").exists)

    def is_saved() -> bool:
        shutil.rmtree(path := space.cluster.working_directory / "export", ignore_errors=True)
        space.cluster.run("process", "export", "--space", space.name, "worker-0", str(path))
        return read_file(space, "export/step").strip() == "1"

    wait_until(is_saved)


@pytest.mark.parametrize("prefix", ["exec", ""])
def test_wrapper_may_generate_the_script_at_each_start(space: Space, prefix: str) -> None:
    wrapper = f"""
        echo "[ -e started ] || ! mkdir started # $(date +%N)" > member.sh
        {prefix} tuplelog exec --state-dir RESTART -- bash member.sh
    """
    run_script(space, "--max-failures 2", wrapper)


def test_command_in_another_session_is_not_lost(space: Space) -> None:
    script = """
        echo result > history
        export home script_pid=$$
        setsid sh -c 'touch started; while kill -0 $script_pid 2> /dev/null; do :; done
            seq 300000 | gzip > /dev/null; tuplelog publish history "$home/history"' &
        until [ -e started ]; do sleep 0.05; done
    """
    assert "wait for that" in run_script(space, f"--max-failures 1 {IN_SCRATCH}", script, 1)


@pytest.mark.parametrize("options", [IN_SCRATCH, "--stream-count 0"])
def test_launch_command_runs_from_a_deleted_directory(cluster: Cluster, options: str) -> None:
    cluster.start("--servers", "1", "--agents", "2", "--", *SERVER_OPTIONS)
    space = Space(cluster, "gang")
    script = """
        mkdir deleted; cd deleted; rmdir "$PWD"
        "$TUPLELOG_LAUNCH" "$(tail -1 "$TUPLELOG_HOST_FILE")" "echo done > '$home/result'"
    """
    run_script(space, f"--machine-count 2 --max-failures 1 {options}", script)
    assert read_file(space, "result") == "done\n"
