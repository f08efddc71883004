"""A job runs one version of its program, until it is resumed."""

import subprocess
import sys
from pathlib import Path

import pytest
from conftest import find_job, list_tuples, run_job, run_tuplelog, write_program

# The first incarnation runs the shell command in its argument, and crashes.
EDITING_WORKER = """
    import ctypes, subprocess, sys, physics, tuplelog
    ctypes.CDLL("./libsolver.so"), ctypes.CDLL("./libplain.so")
    with tuplelog.open() as process:
        process.put(("first",))
        if process.incarnation == 1:
            subprocess.run(sys.argv[1], shell=True, check=True)
            sys.exit(1)
        process.put(("incarnation", process.incarnation))
"""
COMPILE = "echo 'int value = {};' | cc -shared -xc - -Wl,--build-id={} -o new.so && mv new.so {}"


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("physics.py").write_text("GRAVITY = 9.81\n")
    Path("input.nml").write_bytes(bytes(2 << 20))
    for build_id, name in [("sha1", "libsolver.so"), ("none", "libplain.so")]:
        subprocess.run(COMPILE.format(1, build_id, name), shell=True, check=True)


def run_program(
    cluster: Path, space: str, *arguments: str | Path
) -> subprocess.CompletedProcess[str]:
    return run_tuplelog(cluster, "run", "--space", space, *arguments)


@pytest.mark.parametrize(
    ("edit", "name"),
    [
        ("echo >> model.py", "model.py"),
        ("echo 'GRAVITY = 9.8' > physics.py", "module physics"),
        (COMPILE.format(2, "sha1", "libsolver.so"), "library libsolver.so"),
        (COMPILE.format(2, "none", "libplain.so"), "library libplain.so"),
        ("echo 1 | dd of=input.nml conv=notrunc", "input.nml"),
    ],
)
def test_changed_file_fails_the_job_before_any_effect_until_it_is_resumed(
    job_cluster: Path, space: str, tmp_path: Path, edit: str, name: str
) -> None:
    command = [sys.executable, str(write_program(tmp_path, EDITING_WORKER)), edit]
    result = run_program(job_cluster, space, "--program-file=input.nml", "--", *command)
    assert result.returncode == 1, result.stderr
    assert name in result.stderr
    assert list_tuples(job_cluster, space, "incarnation", int) == []

    for action in ("resume", "attach"):
        assert (
            run_tuplelog(job_cluster, "job", action, find_job(job_cluster, space)).returncode == 0
        )
    assert list_tuples(job_cluster, space, "incarnation", int) == [("incarnation", 2)]


@pytest.mark.parametrize(
    ("launcher", "name"),
    [
        ("import runpy; runpy.run_path('model.py', run_name='__main__')", "model.py"),
        ("exec(compile(open('model.py').read(), 'model.py', 'exec'))", "model.py"),
        (
            "import importlib.machinery as machinery\n"
            "machinery.SourceFileLoader('physics', 'physics.py').load_module()\n"
            "import model",
            "physics.py",
        ),
    ],
)
def test_file_with_a_relative_path_or_without_a_module_is_pinned(
    job_cluster: Path, space: str, tmp_path: Path, launcher: str, name: str
) -> None:
    write_program(tmp_path, EDITING_WORKER)
    result = run_program(job_cluster, space, "--", sys.executable, "-c", launcher, f"echo >>{name}")
    assert result.returncode == 1, result.stderr
    assert "ProgramChanged" in result.stderr
    assert name.removesuffix(".py") in result.stderr


def test_library_that_is_compiled_in_a_new_temporary_directory_may_differ_at_each_start(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import ctypes, os, subprocess, sys, tempfile, tuplelog
        with tempfile.TemporaryDirectory() as directory:
            command = sys.argv[1].format(os.getpid(), "sha1", "libkernel.so")
            subprocess.run(command, shell=True, check=True, cwd=directory)
            ctypes.CDLL(directory + "/libkernel.so")
            with tuplelog.open() as process:
                assert process.incarnation == 2
    """
    run_job(job_cluster, space, "--", sys.executable, "-c", program, COMPILE)


def test_program_may_move_and_load_other_modules(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = """
        import ctypes, os, sys, physics, tuplelog
        ctypes.CDLL(os.path.dirname(__file__) + "/libplain.so")
        if os.environ["TUPLELOG_RANK"] == "1":
            import numpy
        with tuplelog.open() as process:
            process.barrier()
            sys.exit(1) if process.incarnation == 1 else None
    """
    write_program(tmp_path, program)
    script = 'd=$(mktemp -d -p .) && cp *.py *.so "$d" && "$0" "$d/model.py"; exit $?'
    run_job(job_cluster, space, "-n2", "--", "sh", "-c", script, sys.executable)


def test_module_that_only_a_later_incarnation_loads_is_pinned_too(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import os, sys, tuplelog
        if os.path.exists("started"):
            import physics
        with tuplelog.open() as process:
            if process.incarnation < 3:
                open("started" if process.incarnation == 1 else "physics.py", "w").close()
                sys.exit(1)
    """
    result = run_program(
        job_cluster, space, "--max-failures=9", "--", sys.executable, "-c", program
    )
    assert result.returncode == 1, result.stderr
    assert "module physics" in result.stderr


def test_spawned_worker_cannot_run_an_edited_copy_of_its_parent(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = """
        import sys, physics, tuplelog
        with tuplelog.open() as process:
            if process.name == "worker-0":
                process.spawn("other", [sys.executable, "other.py"])
                process.take(("other",))
                open("physics.py", "w").close()
                process.spawn("copy", [sys.executable, __file__])
    """
    Path("other.py").write_text("import tuplelog\nwith tuplelog.open() as p: p.put(('other',))")
    result = run_program(job_cluster, space, "--", sys.executable, write_program(tmp_path, program))
    assert result.returncode == 1, result.stderr
    assert "module physics" in result.stderr
    assert "copy" in result.stderr


def test_second_program_of_a_wrapper_cannot_finish_the_process(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    model = write_program(tmp_path, "import tuplelog; tuplelog.open().checkpoint(b'1', wait=True)")
    script = '"$0" "$1"; "$0" -c "import tuplelog; tuplelog.open().finish()"'
    result = run_program(job_cluster, space, "--", "sh", "-c", script, sys.executable, model)
    assert result.returncode == 1, result.stderr


def test_file_that_changes_between_its_load_and_the_open_is_not_pinned(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import time, physics, tuplelog
        time.sleep(0.1)
        if physics.GRAVITY == 9.81:
            open("physics.py", "w").write("GRAVITY = 1.0")
        with tuplelog.open() as process:
            process.put(("gravity", physics.GRAVITY))
    """
    result = run_program(job_cluster, space, "--", sys.executable, "-c", program)
    assert result.returncode == 0, result.stderr
    assert "since this OS process started" in result.stdout
    assert list_tuples(job_cluster, space, "gravity", float) == [("gravity", 1.0)]


def test_files_that_are_written_at_each_start_are_accepted_from_the_second(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = f"""
        import physics, tuplelog  # {space}
        with tuplelog.open() as process:
            process.put(("gravity", physics.GRAVITY))
    """
    write_program(tmp_path, program)
    script = f"""sleep 0.1; d=$(mktemp -d -p .); cp model.py "$d"
        echo 'GRAVITY = 1.0  # {space}' > "$d/physics.py"
        TMPDIR=/missing exec "$0" "$d/model.py" """
    command = ["sh", "-c", script, sys.executable]
    result = run_program(job_cluster, space, "--max-failures=2", "--", *command)
    assert result.returncode == 0, result.stderr
    assert result.stdout.count("since this OS process started") == 1
    assert list_tuples(job_cluster, space, "gravity", float) == [("gravity", 1.0)]


def test_future_modification_time_is_accepted(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    path = write_program(tmp_path, "import tuplelog; tuplelog.open().finish()")
    subprocess.run(["touch", "--date=next year", path], check=True)
    run_job(job_cluster, space, "--max-failures=1", "--", sys.executable, path)


def test_module_may_be_generated_in_a_new_temporary_directory(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import pathlib, sys, tempfile, time, tuplelog
        with tempfile.TemporaryDirectory() as directory:
            time.sleep(0.1)
            pathlib.Path(directory, "kernel.py").write_text("VALUE = 1")
            sys.path.append(directory)
            import kernel
            tuplelog.open().finish()
    """
    run_job(job_cluster, space, "--max-failures=1", "--", sys.executable, "-c", program)


# It loads its code at the first use, and then runs the shell command in its argument, and crashes.
LAZY_WORKER = """
    import ctypes, subprocess, sys, tuplelog
    with tuplelog.open() as process:
        import physics
        ctypes.CDLL("./libsolver.so"), ctypes.CDLL("./libplain.so")
        process.checkpoint(b"first", wait=True)
        if process.incarnation == 1:
            subprocess.run(sys.argv[1], shell=True, check=True)
            sys.exit(1)
        process.put(("incarnation", process.incarnation))
"""


@pytest.mark.parametrize(
    ("edit", "name"),
    [
        ("echo 'GRAVITY = 9.8' > physics.py", "physics.py"),
        (COMPILE.format(2, "sha1", "libsolver.so"), "libsolver.so"),
        (COMPILE.format(2, "none", "libplain.so"), "libplain.so"),
    ],
)
def test_file_that_is_loaded_after_the_open_is_pinned(
    job_cluster: Path, space: str, tmp_path: Path, edit: str, name: str
) -> None:
    program = write_program(tmp_path, LAZY_WORKER)
    result = run_program(job_cluster, space, "--", sys.executable, program, edit)
    assert (result.returncode, "ProgramChanged" in result.stderr) == (1, True), result.stderr
    assert name in result.stderr
    assert list_tuples(job_cluster, space, "incarnation", int) == []


def test_module_that_is_edited_between_its_import_and_the_next_call_is_loaded_again(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import os, pathlib, time, tuplelog
        with tuplelog.open() as process:
            import physics
            import_time = time.time()
            while process.incarnation == 1 and os.stat("physics.py").st_ctime <= import_time + 0.02:
                pathlib.Path("physics.py").write_text("GRAVITY = 10.25")
            process.put(("gravity", physics.GRAVITY))
    """
    run_job(job_cluster, space, "--", sys.executable, "-c", program)
    assert list_tuples(job_cluster, space, "gravity", float) == [("gravity", 10.25)]


def test_module_may_be_written_again_between_its_import_and_the_next_call(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import os, pathlib, time, tuplelog
        with tuplelog.open() as process:
            path = pathlib.Path("kernel.py")
            path.write_text(f"PID = {os.getpid()}")
            import kernel
            import_time = time.time()
            while path.stat().st_ctime <= import_time + 0.02:
                path.write_text(f"PID = {os.getpid()}")
            process.put(("pid", kernel.PID))
    """
    run_job(job_cluster, space, "--max-failures=1", "--", sys.executable, "-c", program)


def test_members_may_generate_different_modules_of_one_name_after_the_open(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import os, pathlib, sys, tuplelog
        with tuplelog.open() as process:
            for directory, name, value in [(process.name, "own", process.rank),
                                           (f"{process.name}/.cache", "kernel", os.getpid())]:
                os.makedirs(directory, exist_ok=True)
                pathlib.Path(directory, f"{name}.py").write_text(f"VALUE = {value}")
                sys.path.append(os.path.abspath(directory))
                __import__(name)
            process.barrier()
            assert process.incarnation == 2
    """
    run_job(job_cluster, space, "-n2", "--", sys.executable, "-c", program)


@pytest.mark.parametrize("call", ["process.checkpoint(b'')", "process.finish()"])
@pytest.mark.parametrize(("edit", "exit_code"), [("echo >> input.nml", 1), ("touch input.nml", 0)])
def test_program_file_is_compared_at_each_checkpoint_and_finish(
    job_cluster: Path, space: str, call: str, edit: str, exit_code: int
) -> None:
    program = f"""if True:
        import os, tuplelog
        with tuplelog.open() as process:
            os.system({edit!r})
            {call}
            open("passed", "w").close()
    """
    command = ["--program-file=input.nml", "--", sys.executable, "-c", program]
    result = run_program(job_cluster, space, *command)
    assert (result.returncode, Path("passed").exists()) == (exit_code, not exit_code), result.stderr


@pytest.mark.parametrize(
    ("edit", "exit_code"),
    [
        ("echo >> input.nml", 1),
        ("echo >> cycle.sh", 1),
        ("echo > new.sh; mv new.sh cycle.sh", 0),
    ],
)
def test_script_under_exec_makes_no_call_after_a_change(
    job_cluster: Path, space: str, edit: str, exit_code: int
) -> None:
    executable = run_tuplelog(job_cluster, "--version").args[0]
    Path("state").mkdir()
    Path("cycle.sh").write_text(
        f"#!/bin/sh\ncd {Path.cwd()}; {edit}\n{executable} tuple put result 1\n"
    )
    Path("cycle.sh").chmod(0o755)
    command = [executable, "exec", "--state-dir", "state", "--", "./cycle.sh"]
    result = run_program(job_cluster, space, "--program-file=input.nml", "--", *command)
    assert result.returncode == exit_code, result.stderr
    assert len(list_tuples(job_cluster, space, "result", int)) == 1 - exit_code


def test_library_whose_name_begins_like_the_client_is_pinned(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    name = "libtuplelog_solver.so"
    Path("libsolver.so").rename(name)
    program = write_program(tmp_path, EDITING_WORKER.replace("libsolver.so", name))
    edit = COMPILE.format(2, "sha1", name)
    result = run_program(job_cluster, space, "--", sys.executable, program, edit)
    assert f"library {name}" in result.stderr


@pytest.mark.parametrize("temporary_directory", ["temporary", "link"])
def test_files_that_are_generated_in_an_old_directory_of_tmpdir_are_not_pinned(
    job_cluster: Path, space: str, tmp_path: Path, temporary_directory: str
) -> None:
    Path("temporary/kernels").mkdir(parents=True)
    Path("link").symlink_to("temporary")
    program = """if True:
        import ctypes, os, pathlib, subprocess, sys, tuplelog
        with tuplelog.open() as process:
            directory = pathlib.Path(os.environ["TMPDIR"], "kernels")
            (directory / "kernel.py").write_text(f"PID = {os.getpid()}")
            command = sys.argv[1].format(os.getpid(), "sha1", directory / "libkernel.so")
            subprocess.run(command, shell=True, check=True)
            sys.path.append(str(directory))
            import kernel
            ctypes.CDLL(directory / "libkernel.so")
            process.put(("loaded",))
            assert process.incarnation == 2
    """
    command = ["env", f"TMPDIR={tmp_path / temporary_directory}", sys.executable, "-c", program]
    run_job(job_cluster, space, "--", *command, COMPILE)
